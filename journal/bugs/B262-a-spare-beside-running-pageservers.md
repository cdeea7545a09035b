# B262: `restore` refuses a manifest's spare while pageservers run

**Found by** independent testing of the operator's tools.

**How it shows.** A manifest is lost with the safekeepers' disks. `restore` says that the archived log does not lead from the spare to the bucket's end. Nothing is lost: starting the pageservers again, as it advises, mended it in the one run that tried.

**Cause.** `restore` has running pageservers write what they have in memory, which is the first step of an upload. One then uploads a layer that is beyond the archived log, and is stopped before it has written the manifest again.
`check_spares` cannot tell that layer from one that the lost manifest had published.

**Open.** Neither of these was built, since each trades a refusal for a loss.

| Option | Why not |
|---|---|
| No flush if a manifest is missing | The commits in the pageservers' memory are given up |
| Pass over layers beyond the log | If the last log is lost too, published commits are given up unsaid. It is safe only beside a pageserver's directory that reaches as far, which the survey does not know of |

**Test.** `tests/bugs/upkeep/restore_refuses_a_spare_beside_running_pageservers.sh`, expected to fail.

# L22: `down` and `restore` added to another history's log

**How it showed.** Beside another history with fewer revisions, the status says that the manifest is older. `down` then put the last of the log in that bucket, with no race.
And `restore` saved a surviving safekeeper's log in another history's bucket.

**Cause.** `down` relied on a pageserver's having found the fork, and `restore` on nothing. Runs count without a manifest.

**Fix.** Both first compare the bucket's last runs, up to eight or 16 MB, with the safekeepers' log, byte for byte. `down` fills an older copy's gap before it writes beyond it, so it writes nothing where the log is trimmed too far to compare.

**Tests.** `bucket/exchanges`: `a_clean_stop_adds_nothing_to_another_historys_log` and `a_restore_adds_nothing_to_another_historys_log`. Both fail on 25df760.

**Cost.** A listing and a round of reads. So `down` waits 30 s for the store, not 20. No format changes.

**Two holes** were later reproduced: `down` added to another history whose runs were damaged, and to one whose last eight runs had no commit and were the same bytes. Only a commit has a stamp, so
unless a compared run has one, the manifest is compared too. The tests are `down_adds_to_another_history_with_damaged_log.sh` and `…_with_equal_runs.sh` in `tests/bugs/tools`, which failed before.

**Limits**, by reading. The safekeepers must still have some log in which the two differ. The bucket must not be exchanged while the command runs.

**Checked independently.** Two things were found. `down` gave up on its own bucket if that had a long log: [B61](B61-down-gave-up-on-a-long-log.md).
And all the log of an idle cluster expires, so that there was nothing to compare. The manifest's last record and last commit are then compared with the safekeepers' log.
`another_history_is_known_with_no_log` is the test, by way of the list of safekeepers, which has the same comparison. For the independent check of that mend, on a cluster's own bucket only, see [L21](L21-a-change-that-was-under-way.md).

With both, on two shards, `down` took its own bucket after an upgrade from a6a0212, after a failover without the one safekeeper that had the end of a term's log, with a lagging and a replaced safekeeper, just after a restore,
with a store of 2 to 5 s, and with all its log expired. So did a `restore` with one safekeeper left.

## Equal manifests

**Found by** reading. `storage/equal_manifests_hide_another_history` shows it on 1669b5b. A copy of a stopped cluster commits, and `down` archives that before any round. Both histories' first claims are the same bytes,
so the original's uploader took that bucket for its own, and its run hid the copy's commit.

**Cause.** Runs count without a manifest, and the uploader looked at the manifest alone.

**Fix.** Its look also lists the log beyond the manifest, and compares each run with the safekeepers' until one has a commit (`lineage::check_log_beyond`). That comes before a claim too.
If both the manifest and that log are the same, the bucket holds a beginning of this history, and there is nothing to tell apart.
The commands now compare all runs beyond the manifest, not eight, and no longer pass over a run because the store failed a request.

**A wrong first design.** Ending the uploader's turn would have had it claim the other bucket once a second, until the right one's manifest looked old. So it waits, and the status says why.

**Cost.** One short listing beside each look of the first shard. A round of several runs reads one back.

**Left.** A run that is damaged in the other bucket shows nothing, but its commits are lost there already. A replica that starts beside such a bucket while no safekeeper answers claims its manifest, and adds no log.

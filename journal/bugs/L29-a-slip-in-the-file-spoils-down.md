# L29: with a slip in cluster.toml, `down` reported a clean stop that it had not made

**Found** by independent testing of the operator's commands, with B84 to B86 below.

**How it showed.** The operator edits `cluster.toml` for the next start, and forgets a pair of quotes. `down` says "Stopped the cluster." After the documented
`rm -r nodes`, none of 100 acknowledged rows was left. It also discarded unlogged rows without asking.

**Cause.** So that a damaged file could not keep a cluster running, `down` dropped the error of reading it. It then skipped the archiving as if `--now` had been given.

**Fix.** The nodes run by their own files in `config/`, so stopping goes by the latest of those when `cluster.toml` cannot be read. The stop is then as clean as any other.
If those cannot be read either, `down` says that the log is not in the bucket. Refusing to stop was simpler, but would make the operator mend a file before an urgent stop.

**Left as it is.** When archiving fails, `down` says so and exits 0, as documented. A script that deletes the disks must look for the file `stopped`.

**Test.** `command`: `down_stops_cleanly_although_the_file_has_a_slip`.

## Its neighbours

| | What happened | Fix | Test |
|---|---|---|---|
| B84 | With `nodes` a link to another disk, `down` left a killed primary's paused backends: the kernel gives their directory with the link resolved | Each node's directory is resolved too. Not `nodes` itself, whose target may hold another PostgreSQL | `down_ends_orphans_whose_directory_is_a_link` |
| B85 | Safekeepers that were changed between `deploy prepare` and `deploy found` could never be founded | It is refused, with the two ways on. Taking the new ones as founders would meet those that were already started with the old list | `a_deployment_is_founded_once` |
| B86 | `import` failed at its closing `ANALYZE`, after all the copying, if a foreign partition was out of reach | A table with a foreign table below it is not analysed; its other partitions are | `a_foreign_partition_that_is_out_of_reach_comes_in` |

**Checked independently.** A file that parses, with a new `secret`, made the nodes refuse `down`'s questions, and it discarded unlogged rows unasked. Stopping goes by the nodes' files then too.

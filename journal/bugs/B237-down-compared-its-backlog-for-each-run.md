# B237: `down` was quadratic in a backlog with no commit

**Found by** independent testing of [L23](L23-an-exchange-under-a-request.md)'s fix, which caused it.

**How it showed.** With 1.2 GB of one transaction it gave up after 90 s, where 1669b5b took 6.

**Cause.** Each run's look compared all runs beyond the manifest until one had a commit, the command's own too.

**Fix.** The command remembers the manifest and the tagged runs that it has compared, and the names that it has written.

**Test.** `tests/bugs/buckets/down_compares_a_backlog_again_for_each_run.sh`, which failed before.

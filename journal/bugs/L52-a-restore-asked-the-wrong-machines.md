# L52: a restore asked the wrong machines

**Found by** independent testing of changes of a layout.

**How it showed.** The layout already had the new machines to go on with. `restore` took their empty safekeepers for the old ones, and gave up commits that three whole
safekeepers had. Those were not fenced, and could acknowledge more.

**Cause.** The command's file was the only record of where the safekeepers ran. The bucket listed them only once the members had changed.

**Fix.** The primaries always list the members in the bucket, each at the address where it last answered with its log. `restore` asks there. A blank disk counts for a voter only at
its listed address, in the cluster's own directory, or by `--destroyed`.

**Option not taken.** Refusing while a primary's status says that it leads. The primary may be as silent as its safekeepers, or missing from the file too.

**Cost.** One small object in every bucket. On separate machines, a bucket that has no list yet needs `--destroyed` even for safekeepers that answer with empty directories.

**Not covered.** A safekeeper that moved while no primary could write to the bucket is listed at its earlier address.

**Test.** `tests/bugs/layout/restore_overlooks_the_old_safekeepers.sh`, which first showed it.

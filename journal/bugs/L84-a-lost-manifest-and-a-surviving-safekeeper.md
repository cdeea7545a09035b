# L84: with a lost manifest, a restore could not save a surviving safekeeper's log

**Found by** independent testing of [the manifest's spare](L13-store-on-an-empty-directory.md), at 1c61400.

**How it showed.** The dry run reached the survivor's last commit. The restore failed to read the manifest, and advised taking that disk away. So it did with a backup that lacked its plain manifest, on 1669b5b too.

**Cause.** The survey sees the bucket as it will be. The comparison with the safekeepers' log, and the look before that log is written, read it as it was.

**Fix.** The comparison uses the survey's view and runs. The manifests that only the survey has are written before the log, once every check has passed.

**Test.** `tests/bugs/buckets/lost_manifest_and_a_surviving_safekeeper.sh`, whose two cases failed before.

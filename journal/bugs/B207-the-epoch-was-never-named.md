# B207: an interrupted `restore --config` could not be run again

**Found by** independent testing of upgrades and backups, at d792f16.

**How it showed.** It was interrupted between its record and its last line. The safekeepers then stopped at each start, and each further restore refused since they were silent.

**Cause.** Only a restore in a directory knew that it had been done already.

**Fix.** If the bucket's epoch is later than the file's, has the file's founders, and none of them has taken its ticket, the command only names it again.

**Test.** `tests/bugs/upgrades/interrupted_restore_of_a_deployment_cannot_be_run_again.sh`.

# L81: a backup in the bucket's place was restored short

**Found by** independent testing of upgrades and backups, at d792f16.

**How it showed.** A backup had lost its last run of log. In the bucket's place, `restore` exited 0 with 1 row of 100.

**Cause.** The reach came from the listing, and was not compared with the index.

**Fix.** A restore that does not reach an unused backup's position needs `--accept-losses`.

**Test.** `tests/bugs/upgrades/backup_in_the_buckets_place_stops_short.sh`.

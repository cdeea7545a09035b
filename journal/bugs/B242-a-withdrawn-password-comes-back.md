# B242: a backup in the bucket's place brings a withdrawn password back

**Found by** independent testing of the operator's tools. 2422e60 has it too.

**How it shows.** The superuser's password was replaced after the backup. With that backup in the bucket's place, `up` prints a URL that is refused, and the withdrawn password logs in. `reset-password` mends it.

**Cause.** B157's fix compares the index's verifier with the configuration only for a copy (`make_cluster` in `restore/copy.rs`).

**An attempt that was undone.** `restore` made the same comparison, and had `up` give the superuser the file's password. The script passed.
But the file may be the older of the two, and then that brought back a password which was withdrawn before the backup ([S37](S37-a-kept-file-brought-a-password-back.md)).

**Open.** The index's verifier shows only that the two differ. A file's time does not outlast a copy, and operators edit the password by hand, so nothing counts its changes.
The database stays as it was backed up, and `restore` says that they differ, and what to do in either case.

**Test.** `tests/bugs/upkeep/backup_in_the_buckets_place_brings_a_withdrawn_password_back.sh`, expected to fail.

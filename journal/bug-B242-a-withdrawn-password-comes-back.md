# B242: a backup in the bucket's place brings a withdrawn password back

**Found by** independent testing of the operator's tools. 2422e60 has it too.

**How it shows.** The superuser's password was replaced after the backup. With that backup in the bucket's place, `up` prints a URL that is refused, and the withdrawn password logs in. `reset-password` mends it.

**Cause.** B157's fix compares the index's verifier with the configuration only for a copy (`make_cluster` in `restore/copy.rs`).

**Fix.** `restore`, and an `up` that restores, make the same comparison when the bucket is a backup, and leave the note by which `up` replaces the password.
The index stays in the bucket for good, so its presence alone would not do: every later restore would undo an `ALTER ROLE`.

`restore --config` starts no node, so it says to run `reset-password`. Until then the withdrawn password works in a deployment. That notice has no test.

**Test.** `tests/bugs/upkeep/backup_in_the_buckets_place_brings_a_withdrawn_password_back.sh`, which fails on 0d2f2c1.

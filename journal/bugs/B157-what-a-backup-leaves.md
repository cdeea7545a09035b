# B157: a full destination, stray files, and a password that failed

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** A destination that had been full never took a backup again. An interrupted backup left temporary files for good. A copy printed a password that had been replaced since the backup, and took only the old one.

**Cause.** A failed backup's objects were deleted only after a success. No index names a temporary file. The copy took today's password into its file, and did not set it.

**Fix.** In a directory, a backup first deletes its temporary files, and what a failed one left that it does not need. The index has a verifier of the configuration's password, and a copy sets the password if that has changed.

**Considered.** Setting it in every copy. That would undo an `ALTER ROLE`, and bring a withdrawn password back.

**In a bucket** there is no lock, and a rival that began earlier may need those objects. So the backup first writes the index with a random name among its loose objects. The rival's conditional write then fails, also where a tag is the hash of the bytes.
`operator/failed_backups_pile_up_in_a_bucket` is the test.

**Left.** A bucket that takes no write at all is not cleared. `restore --to` keeps the password of then.

**Test.** The three scripts of B157 in `tests/bugs/operator`. Each failed before the fix.

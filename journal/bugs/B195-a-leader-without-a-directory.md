# B195: a leader without a directory

**Found by** independent testing of the fix of L51, which missed it.

**How it showed.** A leader that has lost a database's directory goes on, and says that the database does not exist. A handover mends it.

**Cause, by reading.** `access` in `names.c` believes the disk for directories.

**Fix.** Whenever `stat`, `access` or `opendir` denies a database's directory, it is held against the inventory, and a listed file that is missing ends the incarnation.
That had been done only for `CREATE DATABASE`. A vital file that cannot be made for want of its directory now ends it too, which has no test.

**Test.** `tests/bugs/again/leader_without_a_databases_directory_goes_on.sh`.

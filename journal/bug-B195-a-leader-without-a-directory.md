# B195: a leader without a directory

**Found by** independent testing of the fix of L51, which missed it.

**How it showed.** A leader that has lost a database's directory goes on, and says that the database does not exist. A handover mends it.

**Cause, by reading.** `access` in `names.c` believes the disk for directories.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/leader_without_a_databases_directory_goes_on.sh`, expected to fail.

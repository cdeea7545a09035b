# L51: a zeroed, short or missing file of the primary destroyed rows

**Found by** independent testing of the commit path.

**How it showed.** With a table's placeholder cut to 8 kB, the leader counted 226 of 10,000 rows, and an `INSERT` began the other pages anew.
With `pg_xact/0000` removed, or zeroed by a thin volume whose pool was full, it counted none, and `VACUUM` removed them all. The status said "All is well".

**Cause.** Three things were taken from the disk unchecked. The checksums lay beside their files, and a hole matched a hole. A relation's size was its placeholder's length.
A missing file was made again with empty sums.

**Fix.** One table in shared memory, `c/inventory.c`, has each file's name, size and sums. The boot's files reach it through a file in memory. `open`, `stat`, `access` and `lseek` are answered from it.
A listed file that the disk does not give ends the incarnation, or fails the statement if it is temporary. The directory of sums, its locks and its tracking of inodes are gone.

The same mistake was in four more places:

| Where | What happened |
|---|---|
| A temporary table that was cut short | `CREATE TABLE AS` from it saved part of its rows |
| A template that lacked a file, or its directory | `CREATE DATABASE` succeeded, with a copy unlike the pageservers' |
| `pg_twophase` at a start, by reading | A missing file was a transaction that had never been prepared |
| Files that PostgreSQL replaces whole, by reading | Their sums were taken by reading the new file back. Streams now write through the checks, and read from a checked copy |

| Considered, not built | Why not |
|---|---|
| The sums in `/dev/shm` | It outlives a killed primary, is small in a container, and can be emptied too |
| All of these files in memory | Multixacts, notifications and temporary files reach many gigabytes |
| Ending the incarnation when a placeholder's length is wrong | Nothing needs that length any more |

**Cost.** 144 bytes of memory for each file in use, and 4 for each block of a checked file. Writers of one file now exclude each other, with a mutex in place of two `flock` calls.
A login copies the cached catalog entries once more. Not measured. No stored format changed.

**Remains.** The supervisor still looks at the disk to tell whether unlogged tables have rows.

**Tests.** `failover`, `disk::`: `a_file_that_is_short_missing_or_zeroed_is_not_believed`, `a_template_that_has_lost_files_is_not_copied` and `a_temporary_table_that_is_cut_short_does_not_lose_rows`.
Each failed on 2422e60, at its first case. `tests/bugs/log/failing_disk_of_the_primary_loses_rows.sh` and `cut_or_missing_file_of_the_primary_loses_rows.sh` pass.

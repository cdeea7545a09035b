# L75: a stray init file

**Found by** independent testing of the fix of L51, which missed it.

**How it showed.** A stray `_init` file in the leader's directory empties a logged table. The primary had 0 of 10,000 rows, also after `VACUUM` and a restart.

**Cause, by reading.** `source_of` in the primary's `pages.rs` asks the disk whether a relation is unlogged.

**Fix.** The shim asks for the init fork itself, if its inventory lists one. The supervisor's page service no longer knows the directory.
By reading, a stray file in a template also failed every `CREATE DATABASE` until a failover. Such files are now removed before the copy.

**Cost.** One look in the inventory for each request for pages. Not measured.

**Tests.** `tests/bugs/again/stray_init_file_of_the_primary_loses_rows.sh`, and in `failover`, `disk::stray_files_are_not_believed_and_unlogged_rows_need_no_trace`.

# L75: a stray init file

**Found by** independent testing of the fix of L51, which missed it.

**How it showed.** A stray `_init` file in the leader's directory empties a logged table. The primary had 0 of 10,000 rows, also after `VACUUM` and a restart.

**Cause, by reading.** `source_of` in the primary's `pages.rs` asks the disk whether a relation is unlogged.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/stray_init_file_of_the_primary_loses_rows.sh`, expected to fail.

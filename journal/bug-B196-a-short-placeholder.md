# B196: a short placeholder

**Found by** independent testing of the fix of L51, which missed it.

**How it showed.** A file that is cut short on the leader lets `handover` discard unlogged rows.

**Cause, by reading.** `has_unlogged_rows` reads sizes from the disk.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/short_file_lets_a_handover_empty_unlogged_tables.sh`, expected to fail.

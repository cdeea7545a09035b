# S27: a copy has the earlier history

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** A column was masked before `restore --to`. An analyst of the copy set `read_at`, and read the unmasked value.

**Cause, by reading.** `manifest_at` keeps all layers since the last snapshot, and `Manifest::oldest` makes them readable.

**Open.** No fix has been tried. One to try: have the copy's oldest position be the one that it was made at.

**Test.** `tests/bugs/tools/copy_has_the_earlier_history.sh`, expected to fail.

# B32: a lost file of Iceberg's metadata was never written again

**How it showed.** By reading [B24](bug-B24-a-lost-deletion-vector.md)'s fix, and then in a test. A table's manifests, manifest list and metadata file were deleted, and after two minutes nothing had replaced them.
Other engines need them to read the table. Neither the status nor `verify` looked at them, and `checkpoint --compact` leaves a tidy table alone.

**Cause.** No node reads these files, so none missed them. They were written only when the table's files changed.

**Fix.** The listing of the lake that the uploader makes anyway is compared with the newest cut's metadata too. The publisher writes a table's lost files anew, from the cut alone, without waiting for the pace.
Each file now has its checksum in its name. `verify` reads them all and fails for one that is missing or damaged, and `checkpoint --compact` returns once it is replaced.

**Test.** `exactness/outside`: `lost_metadata_is_written_anew`, seen to fail without the comparison. DuckDB and pyiceberg read the tables after each mend.

A cluster of a6a0212 came up, passed `verify`, and had its deleted manifests replaced within 16 s.

**Cost.** `verify` and `checkpoint --compact` read three or four more small objects for each table. The names of new metadata files are longer; no format has changed, and an older name is checked only for being there.

**Checked independently**, on b7f1eee. A damaged metadata file was named by `verify`, and `checkpoint --compact` then returned. Two cases are open, and no fix was tried:

- `Cut::metadata` leaves out tables and parents that are held back, though the catalog may serve them. So the listing, `verify` and `checkpoint --compact` pass over their files until they have caught up,
  and "reads them all" above is too much. In `columnar/verify_skips_a_held_back_tables_metadata`, `verify` passed without a word while the catalog named a manifest list that was gone.
- `has_metadata` asks again for ever after any error but "not found". In `columnar/unreadable_metadata_holds_up_compaction`, one file cannot be read. `checkpoint --compact` had not returned after 45 s,
  though the status named the file. `verify` gave up after 30 s, said that it left the bucket out, and exited 0. By reading, it then also keeps quiet about any other lost object that it has found.

# B32: a lost file of Iceberg's metadata was never written again

**How it showed.** By reading [B24](B24-a-lost-deletion-vector.md)'s fix, and then in a test. A table's manifests, manifest list and metadata file were deleted, and after two minutes nothing had replaced them.
Other engines need them to read the table. Neither the status nor `verify` looked at them, and `checkpoint --compact` leaves a tidy table alone.

**Cause.** No node reads these files, so none missed them. They were written only when the table's files changed.

**Fix.** The listing of the lake that the uploader makes anyway is compared with the newest cut's metadata too. The publisher writes a table's lost files anew, from the cut alone, without waiting for the pace.
Each file now has its checksum in its name. `verify` reads them all and fails for one that is missing or damaged, and `checkpoint --compact` returns once it is replaced.

**Test.** `exactness/outside`: `lost_metadata_is_written_anew`, seen to fail without the comparison. DuckDB and pyiceberg read the tables after each mend.

A cluster of a6a0212 came up, passed `verify`, and had its deleted manifests replaced within 16 s.

**Cost.** `verify` and `checkpoint --compact` read three or four more small objects for each table. The names of new metadata files are longer; no format has changed, and an older name is checked only for being there.

**Checked independently**, on b7f1eee. A damaged metadata file was named by `verify`, and `checkpoint --compact` then returned. Two cases were left, and are mended below:

- `Cut::metadata` leaves out tables and parents that are held back, though the catalog may serve them. So the listing, `verify` and `checkpoint --compact` pass over their files until they have caught up,
  and "reads them all" above is too much. In `columnar/verify_skips_a_held_back_tables_metadata`, `verify` passed without a word while the catalog named a manifest list that was gone.
- `has_metadata` asks again for ever after any error but "not found". In `columnar/unreadable_metadata_holds_up_compaction`, one file cannot be read. `checkpoint --compact` had not returned after 45 s,
  though the status named the file. `verify` gave up after 30 s, said that it left the bucket out, and exited 0. By reading, it then also keeps quiet about any other lost object that it has found.

## The two cases

**Fix.**

- The listing, `verify` and `checkpoint --compact` go by all that the catalog may serve: also a held-back table's files, and the manifests that a held-back parent has from an earlier cut.
  The table's next job does without what is lost, and `checkpoint --compact` waits for that. A table that fails is not served, and is still left out.
- A file counts as lost if it has not been read after 10 s, and the store then answers ten other requests in a row. A store that is away condemns nothing.
- `verify` fails if the bucket is silent for 30 s. The runbook lets the pageservers' directories be emptied once it passes, so passing there was not safe.

**Tests.** In `exactness/outside`, all seen to fail on a326dd2: `a_held_back_tables_lost_metadata_is_found`, `unreadable_metadata_is_written_anew` and `verify_fails_if_it_cannot_check_the_bucket`. Both scripts pass.
No test has a parent that is served from an earlier cut than its members.

**Cost.** `verify` no longer passes in an outage of the store. One read that hangs for 15 s fails it, or has that file written anew for nothing.

**Limits.** Until a held-back table's next job has ended, other engines get an error that names the lost file. A layer or a data file that always gives an error is taken for an outage:
`verify` now fails for it, and so does `checkpoint --compact` ([B48](B48-an-unreadable-layer.md)).

**The two cases, checked independently.** `columnar/verify_skips_an_earlier_cuts_metadata` has a parent that is served from an earlier cut. It failed on 3870ad8 and passed on b83a3fc, once each.
By reading, no promise and no earlier test has `verify` pass while the store is stalled. One large object that takes over 30 s, with no other read ending meanwhile, would now fail it too.

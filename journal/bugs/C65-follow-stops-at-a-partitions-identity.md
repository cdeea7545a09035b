# C65: `--follow` from 15 to 18 stopped at a partition's identity

**Found by** independent testing of the import.

**How it showed.** The first `UPDATE` of a partitioned table with `GENERATED ALWAYS AS IDENTITY` stopped it with 428C9.

**Cause.** It asked the source's partition which columns no `UPDATE` may set. Only from 17 on does a partition have its parent's identity.

**Fix.** It asks the tables above the partition too.

**Test.** `tests/bugs/readers/follow_from_15_to_18_stops_at_an_identity.sh`.

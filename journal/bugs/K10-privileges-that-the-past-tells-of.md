# K10: the past tells of the privileges of then

**Found by** reading the documented limits.

**Not changed.** A position is to answer as the primary did there. `tests/bugs/analysts/past_is_as_an_old_snapshot.sh` shows that `has_table_privilege` and `information_schema` do, and that the revoked grant opens nothing.
Telling of today's would make the past differ from the rows at that position.

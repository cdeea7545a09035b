# K18: an OID that is used again

**Found by** reading the documented limits.

**How it showed.** A superuser gave a new database a dropped one's OID. Its owner then read the old one in the past, without ever having been let in. The first guess was that any `CREATEDB` role could do so, but the primary refuses that.

**Fix.** The cluster's state already counted when each database was made. The catalog now has that, and query nodes compare it. The feed's protocol is 14 for it.

**Test.** `tests/bugs/analysts/database_takes_a_dropped_ones_oid.sh`, which fails at 1669b5b.

**Mended since** ([296](../296-oids-that-the-counter-has-passed.md)) for roles, schemas and views, which takes a wraparound within the retention (`analysts/role_takes_a_dropped_ones_oid`). A table has a row that no change rewrites. These have none among the catalogs that are read,
so nothing tells a new one from one that was altered.

**An attempt that was not kept.** A dropped table's owner had to have the same name today. The script passed. But a renamed owner was denied its past, and a new role with the old one's OID and name still read the table.
Whoever can steer a role onto an OID can also name it.

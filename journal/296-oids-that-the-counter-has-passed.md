# 296: The past is refused where the counter has passed an OID

**Problem.** A role, schema or view that gets a dropped one's OID was taken for it at an earlier position ([K18](bugs/K18-an-oid-that-is-used-again.md)). With a real wraparound, a new role read a dropped role's dropped table.

| Option | Verdict |
|---|---|
| Compare names | Built earlier. Whoever can steer a role onto an OID can name it |
| Record when each was made | The cluster's state would have to read the catalogs' rows, and to keep an entry for each view |
| Tombstones in a catalog, and a primary that refuses those OIDs | Users would see them, and they grow with each dropped view |
| After a wrap, only superusers read the past | Safe, and for ever. Four billion TOAST values would end time travel |
| Refuse only positions before the last wrap | **Not safe.** A role from the last lap can be dropped after the wrap, and its OID is given out when the counter gets there |
| **Refuse if the counter has passed the OID of something that matters** | Built |

**The rule.** The state counts the laps, from the log's `NEXTOID` records, and the catalog has the counter with its laps. A named position is refused if the range between its counter and today's
has the OID of a role whose privileges the reader has, or of a schema or view that differs today. The logged counter is up to 8,192 ahead, so the range begins that much earlier. In the first lap it is empty.

**Formats.** The laps are two entries among the catalogs' versions, under OIDs that no database can have, and exist only after a wrap. So the state's bytes are as before, and replicas of two releases agree.
The feed has a new variant that is sent only after a wrap. A new version of it would have cut old query nodes off from new pageservers during each upgrade. The lake's records are of format 15.

**Cost.** One comparison for a statement at a named position. After a wrap, one pass over the roles, schemas and tables.

**Left.** A wrap under an earlier release is not known until the next. A transaction that keeps its own snapshot through a drop and a reuse is not checked: that would refuse plain queries beside DDL.
A superuser who edits `pg_authid` is not seen either.

**The test was replaced.** It edited `pg_authid` in place of a wraparound. It now moves PostgreSQL's own counter over its end, and `CREATE ROLE` gets the OID. It has a role of the old name, a role that is granted,
and a view, the last two after a whole further lap. All three fail at e56d42f9. A schema has no case.

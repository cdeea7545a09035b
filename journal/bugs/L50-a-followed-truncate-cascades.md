# L50: a followed `TRUNCATE` emptied tables that the source kept

**How it showed.** Found by independent testing of the import. The source dropped a foreign key, truncated and filled a lookup table, and added the key again. The copy lost all 1,000 rows of each table that referred to it. On 18 a key that is `NOT ENFORCED` was enough.

**Cause.** The copy ran `TRUNCATE ... CASCADE`, on the belief that the source must have emptied every referring table.

**Fix.** Each named table gets `DELETE FROM ONLY`, as its owner, like any other change. No key acts in that session.
The report proposed `TRUNCATE` where the keys allow it, and `DELETE` elsewhere. That is two paths, and the first still waits for every reader ([C48](C48-follow-never-gets-on.md)).

**Cost.** Emptying a large table now takes as long as deleting its rows, and leaves them to vacuum. Not measured.

**Test.** `a_truncate_empties_only_its_tables_and_waits_for_no_reader`, with a partition of the referenced table, and the finder's two scripts.

# W156: a prepared statement outlived its temporary table

**Found by** independent testing of analysts' programs, at 1669b5b.

**How it showed.** A loop set the time zone, emptied a temporary table and filled it. Once the driver had prepared the statements, literals kept one zone.

**Cause.** A temporary table did not count among a statement's relations.

**Fix.** It does, and so does the target of a change. While it is unchanged, a literal that would now be read otherwise is refused, as with a lasting table.

**Test.** `tests/bugs/programs/prepared_statement_outlives_its_temporary_table.sh`, which fails at 1669b5b.

**Open.** A prepared `CREATE TABLE AS` or `DECLARE` reads its literals anew (`analysts/prepared_creation_rereads_its_literals`).

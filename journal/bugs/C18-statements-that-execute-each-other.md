# C18: describing two statements that execute each other crashed the primary

**How it showed.** Five messages from any role, signal 11, and a failover. Stock 15.20 crashes too.

**Cause.** PostgreSQL follows an `EXECUTE` to its target without checking the stack. By reading, so do `EXPLAIN` and `log_statement`, and a
long chain serves as well as a circle.

**Fix.** `shim/c/chains.c`. A Parse of an `EXECUTE`, also under `EXPLAIN` or `CREATE TABLE AS`, is refused if its target is missing or is
itself one, or if the session already has two in a row. No chain can then pass two links.

**Test.** `refusals::prepared_statements_cannot_execute_each_other_in_a_circle_or_a_chain`. The script has the circle itself.

**Cost.** Such a Parse looks at each of the session's prepared statements (not measured), and reports a missing one before the Execute would.

**Checked independently.** Nine attempts: circles of one to four made by deallocating a target, a chain grown at its tail 200 times, links through
`EXPLAIN CREATE TABLE AS`, a name that is cut to 63 bytes, an aborted transaction, and a circle through a function. Each ended in an error, and the term went on.

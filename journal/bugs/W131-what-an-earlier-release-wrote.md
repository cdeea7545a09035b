# W131: what an earlier release wrote was trusted

**Found by** independent testing of the known issues.

**How it showed.** At a position of 7f11d97, a `SERIALIZABLE` report saw a closed batch without its receipt. And an index that a6a0212 had let in, whose type does not log, found 1 row of 2 after a handover.

**Cause.** Log with no marks counted as safe, and so did every boot. An access method was checked only when a relation was made.

**Fix.** A ledger of an earlier format is contested, and a boot no longer ends that. A primary says so itself, with the existing record for safe positions, just before its checkpoint.
The planner leaves out an index whose method is not in `tidemark.logging_access_methods`, with one warning for each backend.

**Not taken.** Refusing writes to such an index. That stops the table, and leaves the entries that are lost already.

**Cost.** One small record for each boot. `SERIALIZABLE` gets 40001 at positions of releases before 2422e60. A method that was named only for the session that made the index must now be named for its readers too.

**Tests.** In `tests/bugs/answers`: `serializable_trusts_an_earlier_releases_positions.sh` and `earlier_index_that_does_not_log_loses_rows.sh`.

## Tables and constraints

A table whose method is not listed was still read, and a constraint still trusted its index. Neither has another way to the right answer, so both are refused with 0A000, as making them is:
any statement on such a table, and `INSERT` and `UPDATE` under such a constraint. A superuser can list the method for one session, and copy the rows out.
Each backend remembers that its database has no such method, so other statements pay one test of a flag.

**Test.** `tests/bugs/answers/constraint_or_table_that_does_not_log_is_relied_on.sh`, which fails at 1669b5b.

**Remained,** until [those positions were refused](../275-an-earlier-lake-is-proven-before-it-is-read.md#serializable). A snapshot that 2422e60 made of older log says that it is safe. Its bytes are those of a snapshot that is safe by right, so telling them apart would refuse `SERIALIZABLE` at every position of 2422e60. It ends with the retention.

An attempt to show that failed: 2422e60 ingested the log of 7f11d97 anew and made a checkpoint, and the report still got 40001. A snapshot is made at the uploader's tip, which an upgrade has soon passed, so there is no script.

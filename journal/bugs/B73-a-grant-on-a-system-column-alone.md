# B73: a grant on a system column alone is not honoured

Found in the check of [B71](B71-column-that-is-never-scanned.md), and as old as a6a0212.

**How it showed.** A role whose only grant on a table is `SELECT (tableoid)` gets 42501 for that column on the analytic endpoint. PostgreSQL answers. Nothing is shown that should not be.

**Cause.** The catalog keeps no grants on system columns (`is_wanted` in `rows/src/catalog/database.rs`, and `column_grants` in `tables.rs`). A grant on the table avoids it.

**Why keeping them is not enough.** Naming a table at all takes "a grant on any column". By PostgreSQL's rule for that, system columns do not count, so the role could then `count(*)` where PostgreSQL
denies it. The binder must first put that check off until it knows whether `tableoid` was named.

**Fix.** A denied query that mentions `tableoid` is put to the row store, which has those grants. They are today's only at `latest` under `READ COMMITTED`, so elsewhere the denial stands.

**Script.** `sql/grant_on_a_system_column_alone` fails on a6a0212 and on 21f1ecf.

**At any position.** The catalog now keeps grants on system columns, though they do not count as "any column". So the row store is closed to a table on which they have changed, and can be asked anywhere.
The script for that, `tests/bugs/analysts/former_owner_counts_rows.sh`, also showed a hole at 1669b5b: a revoked grant on `xmin` still worked in the past.

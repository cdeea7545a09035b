# B73: a grant on a system column alone is not honoured

**Open.** Found in the check of [B71](bug-B71-column-that-is-never-scanned.md), and as old as a6a0212.

**How it showed.** A role whose only grant on a table is `SELECT (tableoid)` gets 42501 for that column on the analytic endpoint. PostgreSQL answers. Nothing is shown that should not be.

**Cause.** Not traced, and no fix was attempted. A grant on the table avoids it.

**Script.** `sql/grant_on_a_system_column_alone` fails on a6a0212 and on 21f1ecf.

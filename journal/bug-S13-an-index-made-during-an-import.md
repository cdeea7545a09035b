# S13: an index that is made during an import runs its function at the source (open)

**How it shows.** In the check of S2. An ordinary role of the source made an index while `import` was at another table. Its function ran there as the superuser.
The cluster's roles have been copied by then.

**Cause.** `import` looks at indexes and statistics once, and later reads each table by a query, whose planner evaluates them. Its locks do not keep new ones out.

**No fix was built.** These were weighed:

- Plain `COPY` plans nothing, but reads neither a materialized view nor a generated column, and the role can make either. Doing without those would undo W27.
- `SET ROLE` can be undone by the function.
- A stronger lock cannot be taken on a materialized view, nor on a standby.
- A second look just before the query only narrows the race.
- A temporary `SECURITY DEFINER` function would hold, but writes to the source, and cannot be made on a standby.

**Test.** `security/index_made_during_an_import_runs_at_the_source`, which is expected to fail.

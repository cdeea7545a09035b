# W36: `import` read what had changed since its snapshot, and called the copy equal

**How it showed.** In the check of W27. A materialized view of 139 MB that was refreshed meanwhile came with 8,500 rows from before and 8,500 from after.
When two schemas swapped their names, each table got the other's rows. Both imports succeeded.

**Cause.** A snapshot covers neither a refresh nor a name, and a view cannot be locked. Each piece was read by name, in a session of its own, and the copy was checked against what was read.

**Fix.** A view is read in one piece. After each read, the name must still have the OID that it had in the snapshot, or the import fails.

**Tests.** `operating/importing`: `a_large_view_that_is_refreshed_meanwhile_comes_with_one_set_of_rows` and `an_import_does_not_read_another_table_that_has_taken_the_name`.

**Cost.** A large view is one transaction in the cluster, and is not read in parallel; not measured. An import fails if a schema is renamed, or a view replaced, before it is read.

**Checked independently.** By reading, the name was looked at only after the query had run, on whatever had taken it. That is mended under [S13](S13-an-index-made-during-an-import.md).
A name that came back during the read was not noticed, and the table got the other's rows. The reader's locks must now show that it opened that table, and no namesake:
`an_import_notices_a_name_that_comes_back_while_another_table_is_read`, which failed before. It costs a look at `pg_locks` for each read.

**Checked independently, again.** The look at the locks refused none of a schema's tables that have namesakes in another schema. A name that passes between two pieces is under [S14](S14-a-view-takes-a-large-tables-name.md).

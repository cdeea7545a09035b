# Catalogs from their pages, and schema changes that send no rows

[Journal 78](78-catalogs-by-their-changes.md) replaces the reading of whole catalogs.

## The problem

Every difference needs the catalog at both its ends, fifty times a second. Reading it means scanning ten
catalogs in every database, and with several shards most of those pages are on another pageserver, which
alone knows whether they changed. And much DDL changes what rows mean without touching them.

None of the options below was timed. They were decided by what each needs to be right.

## When to read the catalog again

- *Watch the catalogs' pages,* as for any table. Each shard would have to ask the others at every step, and
  keep a second set of open transactions.
- **Count the commit records that carry invalidation messages.** PostgreSQL must send those for every change
  to a catalog, or its own backends would go wrong. All shards follow all commit records, so each has a
  version for each database's catalog with no page read and no message.

It counts too much: `ANALYZE` and temporary tables also invalidate. Then the catalog is read again, found
equal, and not sent. A database's version also says which life of its oid this is, because
`CREATE DATABASE … OID` can bring an oid back with the same tables in the same files and other rows in them.

## What a reader does about DDL

- *Send the table again on any change of its columns.* Always right, but adding a column to a table of
  terabytes would hold back the freshness of every table for hours.
- *Convert everything in the reader.* That needs a rule for every pair of types, kept in step with PostgreSQL.
- **Convert what is common, and send the rest again.** One function says which changes convert (added, dropped
  and renamed columns; wider strings, numerics and timestamps; enum labels), and the pageserver resets the
  table for any other. A pair of types that we did not think of costs time, never a wrong value.

## Views

PostgreSQL stores a view only as an analysed tree of oids. Asking the primary for `pg_get_viewdef` would
load it, and could not answer for an old position. So the tree is written as SQL again, with made-up aliases
and every cast explicit, which spares all the work that PostgreSQL's own printer does to choose names. The
test runs that SQL on PostgreSQL itself and compares it with the view. A node that it does not know refuses
the one view.

## Found on the way

- `DROP DATABASE` removes the files before the removal of its `pg_database` row commits. For those few
  records the row is visible and there is nothing to read, so a database counts only while it has files.
- `pg_write_all_data` may use every schema, as `pg_read_all_data` may. The test that compares our privileges
  with `has_schema_privilege` for every role found that.

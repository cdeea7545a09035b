# B221: `import` fails on two rare schemas

**Found by** independent testing of the import, at d792f16.

**How it shows.** `import` fails with `pg_restore`'s error: from 15 to 18 on a partition that has an identity of its own, and into 15 on an index on `ll_to_earth`.

**Cause.** 18 lets no partition have an identity of its own. `earthdistance` 1.1, the only one of 15, names its type without a schema, and a dump is restored under no path.

**Not Tidemark's.** A stock server of the cluster's version fails on `pg_dump`'s script with the same errors. `import` names the cause and leaves no database:
`tests/bugs/import/schemas_that_postgresql_cannot_restore.sh`.

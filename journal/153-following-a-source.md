# Following a source: a first attempt

`import` needs the source's writers stopped for the whole copy. The branch `pg18-follow` has `import --follow` and `cutover`. **It is not merged.**

- A temporary slot exports the snapshot of the first copy, and becomes a lasting one only when that copy is whole. So a failed copy holds back no WAL.
- Changes are peeked from `pgoutput` through `psql`, which keeps all that libpq accepts in a URL. Tidemark has no replication origins, so a row in the copy says how far is applied.
  Each batch moves it in its own transaction, and only from where the batch began. The slot is advanced afterwards.
- Each change runs as its table's owner, by a temporary `SECURITY DEFINER` function, and must touch exactly one row. A procedure did not work: the shim counts `CALL` as a definition.
- A digest of the tables, and of `xmin` in `pg_attribute`, is compared before each batch. `cutover` compares the whole schema and every row.

Its one test passed once on 18. It kills the command, the source and the primary, compares dumps, and changes the schema.

**Why it is not merged.**

1. No rate is measured. It plans a statement for each row, and starts three `psql` for each poll. One catch-up in that small test took 20 s, at a load of 150.
2. `cutover` reads every row on both sides, so 10 GB cannot be cut over in 10 s. The check should run earlier, at a snapshot of a second slot.
3. It runs as the source's superuser in the test. Neither a managed service's role nor a hostile source was tried, and the shim's guards were written for `COPY`, not `INSERT`.
4. It refuses sources with unlogged tables, tables with no identity, or large objects, which it could copy at the cutover. Tables hashed by an enum are not handled.
5. Nothing keeps writers out of the copy meanwhile, and no command abandons a slot. A `TRUNCATE` during the first copy fails it, as for any import.

# Only the releases of DuckDB that CI runs are steered

**Problem.** The catalog falsified dates and types for "DuckDB from 1.5", and CI ran 1.5.5 alone. 2.0.0 and 1.5.0 to 1.5.3 then read no table ([B756](bugs/B756-most-duckdbs-read-no-table.md)),
2.0.0 answered time travel with the present ([W711](bugs/W711-duckdb-travels-to-the-present.md)), and 2.0.0 and 1.4.4 found no null in a renamed column ([W712](bugs/W712-no-null-in-a-renamed-column.md)).

The source of each release's extension, at the commit that its file names, shows how it picks a snapshot:

| DuckDB | A plain read takes | Its schema | `AT (TIMESTAMP => …)` |
|---|---|---|---|
| 1.5.0 | The last snapshot before the transaction began | The snapshot's | The same search |
| 1.5.2 | The same | The snapshot's, if the metadata is newer than the transaction | The same search |
| 1.5.3 | The same | The current one | The same search, and the snapshot's schema |
| 1.5.4, 1.5.5 | The same, by `snapshot-log` | The current one | The same search, and the snapshot's schema |
| 2.0.0 | The current snapshot of the last file in `metadata-log` before the transaction began | That file's | That file's `snapshot-log` |

Four ways in six releases: no range of versions is safe.

**Choice.** `lake/src/rest/duckdb.rs` lists exact releases. A unit test holds that list to `tests/regress/engine-versions`, and one script runs each of those.

- **1.5.3 to 1.5.5** get [a snapshot for each span](401-duckdb-gets-a-position-for-each-transaction.md), now dated at the span's start. Its `schema-id` names no schema, so `AT` finds no table, while a plain read goes by the current one. The year 9999 is gone.
- **2.0.0** gets a metadata file for each span, made when it is first fetched. That file has its own schema, so a transaction also outlives an `ALTER TABLE`. Its `snapshot-log` has only the entry that fails.
- **Any other** gets true dates, and decimals that hold the values ([B844](bugs/B844-untested-duckdb-cannot-multiply.md)). A table that needs a stand-in is refused.

What an untested release from 1.5 on gets in the default warehouse:

| Option | Verdict |
|---|---|
| The steering of the nearest release | That is what failed |
| Cuts, as Spark gets | It would silently lose the last commit, and could show half a transaction |
| The position of its `ATTACH` | It would silently stay there |
| The latest position at each load, truly dated | DuckDB refuses a snapshot that is newer than its transaction |
| A refusal of the `ATTACH` | Tried. 1.5.0 shows only the status, and not what to do |
| **A refusal of each table, which says to attach `@now`** | Chosen |

**Can all false dates go?** No. No request names its transaction, so the transaction's start is the only thing that two tables' reads have in common, and only a listed time carries it to the node.
In `@now` and `@cut` true dates would do, but for a client whose clock is a few milliseconds behind: its first statement would fail. So a steered release's answer still counts from ten minutes earlier, with time travel barred. The metadata file is true.

**Checked.** The 30 mended scripts that use DuckDB 1.5.5, among them those that set clocks, were run once with 2.0.0. 28 passed, and two use a method that its Python package has dropped.

**Cost.** 1.5.6 and 2.0.1 exist, but no package had their extension, so they could not be tested. They must attach `@now`, as must 1.5.0 to 1.5.2, in which a plain read and `AT` cannot be told apart this way.
CI installs about 1 GB more. The `User-Agent` names DuckDB's release and not its extension's, so a later build of the extension for a listed release is steered too.

**Left.** Iceberg's Java client still gets stand-ins in any version, though CI runs no Spark. Without them a subquery would be wrong again, and refusing those tables would stop programs that work.

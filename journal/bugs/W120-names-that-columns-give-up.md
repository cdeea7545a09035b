# W120: a renamed column was taken from the outer query, and others kept a name that misled

**Found by** independent testing of what Tidemark assumes of other programs.

**How it showed.** After one `'infinity'` in `closed.day`, DuckDB's `day IN (SELECT day FROM closed)` held for every row. An `ltree` was compared as its bytes on disk, and an array of a domain over an array as text.

**Cause.** A renamed column left its name free, and SQL then looks in the enclosing query. And the types to rename were a list, which lacked those two.

**Fix.**

- A column that is served as text keeps its name only if its type is on a list of real texts. One that is served as PostgreSQL's bytes is `c__bytes` (`lake/src/data_file/form.rs`).
- Every column of the table that no field is named after gets a *stand-in*, whatever the reason, so virtual columns too (`iceberg/stand_ins.rs`). It is a struct with the id of a hidden field that is no struct, so every read of it fails.
  On DuckDB 1.5.5 and Spark 3.5.7 that held for a subquery, `count`, `IS NULL`, `IS NOT NULL` and `ORDER BY`.

Only DuckDB and Iceberg's Java client get stand-ins. pyiceberg has no subqueries, and reads every field by default. An engine that was not tried might read one as null, which is worse than a missing name.

**Weighed, and not built.**

- A struct that no file has, as the report suggested. It reads as null, so `count(c)` and `c IS NULL`, which failed before, would be wrong.
- A struct around the real value, which would keep `SELECT *` working. `DISTINCT` and `ORDER BY` would compare its text again.
- Stand-ins only where another table has the name. An alias or a `VALUES` list can have it too.

**A failed attempt.** At first each stand-in took the id of its column's hidden overflow field. DuckDB cast that field's null texts to null structs, and `max(level)` was null.
So for DuckDB all share the id of the address, a number, though reading two at once can then give an error about page offsets. Java's client needs an id for each, and is refused a table that has too few.

**Cost.** In DuckDB and Spark, `SELECT *` fails on a table with a renamed column, and the error names the column to leave out. Tables with the newly renamed types are written anew once.

**Tests.** `exactness comparisons::a_name_that_a_column_has_given_up_cannot_be_read`. `outside.py` checks of every table that DuckDB has each column's name.
The three scripts in `tests/bugs/outside` that first showed it fail on 2422e60.

## Giving `SELECT *` back

That cost broke everyday use, on every table with a `jsonb` or an enum. A name now gets a stand-in only if some column of the database has a type that goes by its own name. That covers an overflowed column, twins in case, and another table's column.

**No schema gives both.** In DuckDB every field that a name can mean is in `*`. So a field `c` must be readable, and every use of it right or an error.
A text as a `variant`, a struct, a list, a map and a `blob` were tried on 1.5.5. Each can be grouped and compared, and its `max` of `low` and `high` was `low`. A field that reads as null makes `count(c)` wrong.

**Open again, for this:** a subquery that names a renamed column takes an alias of that name from the enclosing query, if no table has the name. `tests/bugs/outside/renamed_column_is_taken_from_an_alias.sh` shows it, and passed before.
And `SELECT *` still fails where there is a stand-in.

That was chosen because `SELECT *` is in every first look at a table, while the wrong answer takes a name that the manual says the table lacks, and an alias of the query's own.

**Checked independently**, which found that a free name can mean more. DuckDB took `event` in a table `event` for the whole row, and both engines took `"user"` for their user. Tables' names and the engines' own now count as in use.
`tests/bugs/lake/renamed_column_is_taken_for_its_table_or_the_user.sh` shows it. A table's alias is still open, like any other.

**Test.** `exactness comparisons::all_columns_are_read_at_once_if_no_other_has_a_name_that_they_gave_up`. `other_engines_compare_json_as_text.sh` is again as it was at 2422e60.

## Each thing that the name could be

A proxy changed the schema of a real table with an enum `level`, for DuckDB 1.5.5 and Spark 3.5.7. pyiceberg has no subqueries, so a free name is right for it.

| `level` is | `SELECT *` | In a subquery, under an alias `level` | `max(level)` | `count(level)` |
|---|---|---|---|---|
| No field, as today | Right | **Wrong** | Fails | Fails |
| The label, as a `string` | Right | Right | **Wrong** | Right |
| The label, as `binary` | Bytes. Spark fails | Right. Spark fails | **Wrong**. Spark fails | Right |
| A field that no file has | **Null** | **Wrong** | **Wrong** | **Wrong** |
| Iceberg's `unknown`, or a stand-in | Fails | Fails | Fails | Fails |
| Two fields, `level` and `LEVEL`, in DuckDB | Fails | Fails | Fails | Fails |
| The same in Spark | **Null**, beside the label | Fails | Fails | Fails |

The last comes nearest, since Spark finds the name ambiguous and `*` does not go by names. But its rows then have a `level` that is null, which a program or an export takes for the value.

For DuckDB no other type can do. What `*` can read can be cast to text, and has a `max`. For the cast to be right the value must be the label, and then its `max` goes by the alphabet.

## With a snapshot for each reader

A query node now [makes the snapshot and serves its files](../400-snapshots-from-a-query-node.md), so it sees every read and could write any field for any reader. That was to be the next try. It does not help.

| DuckDB 1.5.5 runs | It asks the node for |
|---|---|
| `SELECT * FROM ticket` | The table, the list, the manifest, the file's footer, and the column |
| The subquery that takes the alias, and answers 2 for 1 | The same but the column, as any right query does that needs no column |

The name is bound from the schema, which is the answer to the first request, and that request is the same for every query. So the choices are still those of the table above.
Serving the label as `level`, and refusing a read of it without `level__text`, was weighed and not built: `max(level), max(level__text)` would be wrong, and DuckDB got all of that small file with its footer. It stays open.

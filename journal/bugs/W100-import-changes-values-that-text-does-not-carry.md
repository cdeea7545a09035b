# W100 and W102: `import` changed values that their text does not carry

**How it showed.** Independent testing found an `xml` value without its first newline, and that was at first only documented. Going through the other limits found the rest. The copy was called equal each time.

| The source | The copy |
|---|---|
| `xml` that begins with a declaration or a newline | Lacked it, which shows in a cast to `text` |
| A `seg` of over 6 digits | Rounded |
| The `tsquery` `a & (b & c)` | `a & b & c`, which is not `=` to it |
| A column that holds rows of an heir whose parent later got a column (W102) | The fields changed places |

**Cause.** Rows travel as text, and were checked by their text, which cannot show what printing drops.

| Option | Outcome |
|---|---|
| Binary `COPY` and replication | By reading: `xml` is sent through the same printing, and `seg` has no binary form |
| **Read `xml` by a cast to `text`** | Exact, for `xml`, `xml[]` and their domains. An array of a user's domain may have that user's cast, so it is left to the next row |
| **Let the source print each doubtful value, read it again and compare** | One more scan for each such column. It covers any extension's type with a B-tree order, but for six common ones that are taken as exact |
| For `--follow`, check the values at the start and at the cutover | The copy would be wrong in between, and the news would come with the writers stopped |
| **For `--follow`, refuse the three types at the start** | It also refuses sources whose values would have come through |

The check must run no user's code at the source. A cast to the type's name would not do, since a user can put a domain under that name. `jsonb_populate_record` reaches the input function with no name.

An heir whose columns come in another order is now named, since `INSERT` without a list of columns changes its meaning. It is refused only if a column holds its rows.

**Tests.** `operating/importing/values`, and `all_that_cannot_be_followed_is_named_before_the_source_is_touched`. All four fail on the older build, and pass on 15 and 18.

**Cost.** A reader that cannot act as a table's owner, as on a standby, is now refused a table with one of the three types. The scans were not timed.

**Later.** Constants are compared ([W127](W127-import-changes-definitions.md)), and heirs keep their order ([W142](W142-an-imported-view-swaps-columns.md)). Extensions' tables are checked like others,
and a type with no B-tree order by its bytes: `tests/bugs/import/import_changes_a_value_of_an_extensions_table.sh`.

Where the reader cannot act as a table's owner, it now refuses any extension's type that is not known to be exact. That shuts out some imports from a standby that would have been right.

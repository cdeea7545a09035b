# L83: `import` left a table behind

**Found by** independent testing of the import, at 1669b5b.

**How it showed.** A table that was added to an extension, or made in `information_schema`, was missing with its rows. The import exited 0.

**Cause.** `pg_dump` leaves those out, and the import compared only the tables that it had chosen to copy.

**Fix.** Both sides are asked the same questions (`omissions.rs`), and whatever the copy lacks or has otherwise fails the import or the cutover, by name. Every table counts, wherever it is.
Comparing two dumps would not do, since both lack the same things.

**Test.** `tests/bugs/runbook/import_leaves_a_users_table_behind.sh`.

## An extension's other members

That fix compared only tables, as the copy may have a later version of an extension. Independent testing then lost a sequence, a view, a function, a `SET` on an extension's function, and a collation in `pg_catalog`.

**Fix.** The copy must have every member, of whatever kind, and the columns, indexes, triggers, rules and constraints that hang on one (`members.rs`). With the same versions on both sides, definitions must be equal too.
With other versions, a missing member is excused only if a statement of the extension's scripts that drops or renames something has its name. For a function in C any statement will do, since updates also write to the catalogs. Every kind of object that has a schema is looked for in the system's schemas.

| Option | Why not |
|---|---|
| Tell an added member by the `xmin` of its dependency | A migration adds it in the transaction that makes the extension, and `pg_upgrade` writes all anew |
| Install the source's version in the copy, to compare with | Old versions have only update scripts, and at a cutover the copy has the extension already |
| Refuse another version | Most sources have never run `ALTER EXTENSION UPDATE` |

**What failed.** The first version refused `hstore` from 15 to 18, in which `json` is a keyword. The first guess was that 18 quotes it, but as a type it loses its schema. Names are now compared without either, and those of tables without quotes.

**Cost.** An extension that differs between two builds of one version is refused, until the extra members are dropped from it at the source.

**Open.** What was changed in place is not always seen: a new body of a function, if the copy has another version of its extension, a member's owner, and a change to one of PostgreSQL's own functions or views.
Later versions rewrite bodies too, and the cluster has no older one to compare with. A row's `xmin` does not tell, since `GRANT ... ON ALL FUNCTIONS` renews it. An owner is compared only for a `SECURITY DEFINER` function, which would gain a superuser's rights.
Comparing built-in objects was not built: a host that has changed one could never be imported.
`tests/bugs/import/replaced_function_of_an_older_extension_is_reset.sh` is expected to fail.

**Tests.** `tests/bugs/import/function_added_to_an_extension_is_left_behind.sh`, `tests/bugs/schemas/import_leaves_what_was_added_to_an_extension.sh` and `tests/bugs/import/contrib_extensions_come_over.sh` fail on 0d2f2c1.
The last also imports every `contrib` extension that the cluster supports: the oldest version, the newest, and the oldest after its updates. It was run by hand with the versions between, and from 15 to 18 and 18 to 18.

# L83: `import` left a table behind

**Found by** independent testing of the import, at 1669b5b.

**How it showed.** A table that was added to an extension, or made in `information_schema`, was missing with its rows. The import exited 0.

**Cause.** `pg_dump` leaves those out, and the import compared only the tables that it had chosen to copy.

**Fix.** Both sides are asked the same questions (`omissions.rs`), and whatever the copy lacks or has otherwise fails the import or the cutover, by name. Every table counts, wherever it is.
Comparing two dumps would not do, since both lack the same things. An extension's other members are not compared, as the copy may have a later version. So a function that was added to one is still missed.

**Test.** `tests/bugs/runbook/import_leaves_a_users_table_behind.sh`.

**Open.** `tests/bugs/import/function_added_to_an_extension_is_left_behind.sh`. Comparing all members was not tried: it would refuse an extension that differs between two builds, with no way round.

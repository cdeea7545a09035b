# W144: import forgets some conventions

**Found by** independent testing of the fix of W125, which missed it.

**How it showed.** `import` loses the server's order of day and month if the database sets only a style, and a time zone that is reset while following.

**Cause, by reading.** `draft.rs` takes a database's setting for the whole, and the cutover does not read the server's again.

**Fix.** `settings.rs` works out what the database takes from its server and would not get from the cluster. Both the first copy and the cutover treat that as stored for the source's database.
So a setting that is reset, or a change of the source's file, is a change like any other.

**Test.** `tests/bugs/again/import_forgets_part_of_the_servers_conventions.sh`.

# W144: import forgets some conventions

**Found by** independent testing of the fix of W125, which missed it.

**How it showed.** `import` loses the server's order of day and month if the database sets only a style, and a time zone that is reset while following.

**Cause, by reading.** `draft.rs` takes a database's setting for the whole, and the cutover does not read the server's again.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/import_forgets_part_of_the_servers_conventions.sh`, expected to fail.

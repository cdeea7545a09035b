# W172: `import` takes a `DateStyle` in its URL's options for the server's, and can give the cluster the wrong order of day and month

**Found by** independent testing of the import's fixes.

**Cause.** W162's fix appends `-c DateStyle=ISO` to the user's options, whose order stays (`date_order` in `settings.rs`).

**Open,** and not tried. That login should have none of the user's `DateStyle`.

**Test.** `tests/bugs/schemas/import_takes_its_urls_date_order_for_the_servers.sh`.

# W172: `import` takes a `DateStyle` in its URL's options for the server's, and can give the cluster the wrong order of day and month

**Found by** independent testing of the import's fixes.

**Cause.** W162's fix appends `-c DateStyle=ISO` to the user's options, whose order stays (`date_order` in `settings.rs`).

**Fix.** That login keeps the user's other options, but each `DateStyle` among them becomes `ISO`, and `-e` is left out. Dropping all options would be simpler, but some hosts route a login by them.

**Test.** `tests/bugs/schemas/import_takes_its_urls_date_order_for_the_servers.sh`, which fails on 0d2f2c1.

# B255: `import` fails on `postgis_topology` and `postgis_tiger_geocoder`

**Found by** independent testing of the import, with Debian's PostGIS 3.3.2. 0d2f2c1 fails too, and `pg_dump` with `psql` copies the first.

**Cause.** Their scripts add a schema to the path that the session logged in with. The operator's sessions log in with only `pg_catalog`, so `geometry` is not found. Stock PostgreSQL fails alike with that option.

**Fix.** That path keeps users' code from running as the superuser, so it stays for all else. For a source with one of the two, the dump's schemas and extensions are restored first, by a session
that logs in with those schemas in its path (`paths.rs`). No user's object exists yet. The path that the scripts store for the database is then reset, and the source's is copied as usual.

**Test.** `tests/regress/import/postgis_comes_over.sh`.

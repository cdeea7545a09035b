# B255: `import` fails on `postgis_topology` and `postgis_tiger_geocoder` (open)

**Found by** independent testing of the import, with Debian's PostGIS 3.3.2. 0d2f2c1 fails too, and `pg_dump` with `psql` copies the first.

**Cause.** Their scripts add a schema to the path that the session logged in with. The operator's sessions log in with only `pg_catalog`, so `geometry` is not found. Stock PostgreSQL fails alike with that option.

**Open,** and not tried. That path keeps users' code from running as the superuser. It has no script here, since the tests' machines lack PostGIS.

# W65, in the Iceberg catalog: a warehouse went on under its old name

Found by independent testing.

**How it showed.** After two databases had swapped names, a DuckDB that had attached `app` read the retired one as `app`, without end.

**Cause.** A client looks its warehouse up once, and is given a prefix for all later requests. That was the database's oid alone.

**Fix.** The prefix also has a checksum of the name, and is refused once that differs. Following the name to the other database would have changed
a client's tables in the middle of its work. PostgreSQL too has no session outlive a rename.

**Test.** `exactness/comparisons`: `a_warehouse_is_not_read_under_a_name_that_it_has_lost`.

# W122: a virtual column's value was cut short

Found by independent testing of the guards, on PostgreSQL 18.

**How it showed.** `ab-1001` in a virtual `varchar(6)` read as `ab-100`. PostgreSQL fails the read with 22001.

**Cause.** A stored expression is turned into SQL, and each cast was written as `CAST`. But the functions that apply a length take a third argument: an explicit cast cuts, and an implicit one fails.
Views had it too, where a value goes into a domain over `varchar(n)`.

**Fix.** An implicit cast to a length has no form in SQL, so the writer refuses it, also for an array's elements, and the row store answers. The one on top of a generated column's text is left off,
and the engine assigns the value as it does for a temporary table.

Cuts store that SQL. Their format is now 11, with the fields of 10, so that an older cut's catalog is fetched anew. Until then the engine refuses its views and virtual columns that cast to a length.
Failing at run time wherever a stored cast cuts a value would have needed no format, but would break views that cut on purpose.

**Cost.** An earlier release cannot read the new cuts. A cluster of 2422e60 was reopened once with this build: the read then failed with 22001, also at the old cut's position.

**Tests.** `postgres_18 a_virtual_column_is_neither_cut_short_nor_unmasked` and `analytic fallback::a_view_checks_a_length_that_it_does_not_cast_to`. Both fail at 2422e60.

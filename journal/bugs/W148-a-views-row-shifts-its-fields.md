# W148: a view's row shifted its fields

**Found by** independent testing of readers beside migrations.

**How it showed.** After one attribute of a type was dropped and another added, `ROW(…)::type` in a view gave each later field its neighbour's value.

**Cause.** The stored tree has an argument for each field of then, and all were written out by their places.

**Fix.** They are written by the numbers of today's fields, with null for added ones. Functions, policies and checks share that code.

**Test.** `tests/bugs/readers/view_shifts_a_rows_fields_after_a_drop.sh`, which fails at d792f16.

## In a lake that d792f16 wrote

**Cause.** A cut stores each view's SQL, and whoever starts from it asks only for changes. The fix had not given the format a new number, so the shifted SQL stayed for as long as the view did.

**Fix.** The format is 12, so an earlier cut's catalog is fetched whole. And a query node no longer reads by such a catalog at all: it first takes a step of no length, for the catalog alone.
That replaces a search of old SQL for what [W122](W122-a-value-is-cut-short.md) had made wrong, and covers the rights that an old cut lacks ([S6](S6-analytic-reads-what-is-denied.md)).

**Cost.** After an upgrade a query node answers nothing until it has reached a pageserver. One of an earlier release cannot read the new cuts, so its Iceberg catalog fails until it is restarted.

At first the feed's version was unchanged, so by reading a query node that was upgraded before pageservers of d792f16 had their SQL. The version is now 14, and it refuses them.

**Test.** `tests/bugs/readers/earlier_lake_keeps_a_views_shifted_fields.sh`, which fails at 1669b5b.

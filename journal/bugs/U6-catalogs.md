# U6: the catalogs could end both pageservers, stop all cuts, or hold up `latest`

Open in part.

## A panic while they are read

**How it showed.** From reading: only the printing of a view was excepted from the rule that a panic ends a node. Both replicas read the same rows, and again after
each restart. No catalog is known that causes one.

**Fix.** A reading works on a copy, so it is caught (`rows/src/catalog/panics.rs`) and done again from nothing. Replicas take different steps and must agree, so only a
second panic counts. That database then has a `failure`, as one with a malformed catalog has. For the shared catalogs the difference is refused. Pages are served meanwhile.
A panic in the source of the pages still ends the node, since that changes what others share.

**Test.** `exactness/catalogs`: `a_panic_in_reading_the_catalogs_costs_no_more_than_what_was_read`, with real catalogs and a ledger that panics.

## A cut's frame

**How it showed.** From reading: a record of the lake was read up to 1 GiB, and written with no bound. With that much of types and routines every cut would fail, for all tables.

**Fix.** A record may also stand for 64 times its stored size, and the writer pads one that compresses better, with a frame that zstd skips. So all that is written can be
read, and a small object still cannot stand for terabytes. Records below 1 GiB keep their bytes. No earlier version could publish a larger one.

**Test.** `sealed::tests::whatever_is_written_can_be_read_and_no_small_object_stands_for_more`, with 1 MiB for that bound. No cluster with such a catalog was run.

**Checked independently.** The first check was by reading alone, though this file said that it had run the tests. They have now been run, and pass.
The first never meets the hook that ends a node, so panics were also planted in the making of a table, in a whole cluster. One that came once changed no answer. One that came every time
failed that database's queries with the reason, until the table was dropped. Another database stayed fresh, no node ended, and `verify` passed afterwards.

## Long constants in views

**How it showed.** `admitted/catalog_writes_hold_up_latest` made a login wait 6 s in a debug build. A profile had that time in parsing the stored queries of the 70 views that fit their owner's 128 MB.

**Fix.** The parser made a node and a string of each byte of a constant. It now reads them as bytes, and takes words in one piece. The script passes: 1.2 s in a debug build on a busy machine.

**Test.** That script, and `view::tree::tests::a_constants_bytes_take_a_byte_each`.

**Checked independently.** 50 views with constants of some 25 types, high bytes, brackets, empty and null ones, gave the same on both endpoints. One with a `bit` was refused, as that type is. Three million random texts made the parser panic on none.
The script fails on af4d9c3, with 7.2 s, and passed with 1.5 s.

## Still open: others wait

That parser mends one case and not the kind. With it, `admitted/many_objects_hold_up_latest` renames a schema of 6,000 views, and another role's query fails after 7 s in the same build.
Five more ways were weighed, and none was built.

- *One budget for all of an owner's views*, the small ones too, would make ordinary views unreadable where one role owns thousands, and would not bound tables.
- *Reading ahead of the commit*, as for large tables, misses `ALTER SCHEMA … RENAME`, which writes one row and has all of the schema made again. It would also
  keep objects that were made from half-written rows, which risks a wrong catalog.
- *A limit on what one transaction may define* would refuse a restore in one transaction, and misses that renaming too, and a `GRANT` on a table that many views read.
- *Leaving views unmade once a step has taken too long* would make the catalog depend on the machine. Replicas send changes to it, and so must agree.
- *Making an object only when a statement names it* would mend it. A cut holds the whole catalog, so that is a new format of cuts and of the feed.

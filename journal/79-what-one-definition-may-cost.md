# What one definition may cost

## The problem

A role with no grant could put 2,000 constants like `1e131071` in a temporary domain, and every reading of the catalogs
printed 260 MB. It could store settings of hundreds of MB for itself, which went into every cut. The limits that
we had were on single constants and on depth, so they bounded what was read and not what was made. An enum has the same
fault without any printing: its labels are written out for every column that has it. The tests had only
definitions that somebody would want.

## Options

None was timed. They were decided by what each bounds.

- *Print in a worker process.* It would survive anything, but the step would still wait for the worker, and whether a
  view can be used would depend on the machine. Replicas must agree on a catalog.
- *One limit for each object.* A thousand objects just under it make gigabytes from a few pages.
- *One limit for the database.* One role could use it up, and others' new tables would be refused.
- **A limit for each object, and one for each owner's large objects.** Every object is first made with 64 kB, and 1 kB more
  for each column. One that needs more is made again with 4 MB, as long as its owner's large objects with lower oids
  have taken less than 128 MB. The order of oids makes it a function of the catalog, whatever steps led there. A property test checks that.

Long values stay as their rows have them, compressed or out of line, until an object pays for their stated length.
Those of temporary objects are never unpacked.

## What is lost beyond the limit

A view or a domain is refused, with the reason. A column is kept as bytes, so its table stays in Iceberg. A table is refused only
if its added columns' defaults do not fit. Settings of more than 64 kB refuse the login, because a `search_path` that is left out
would change answers. A verifier that is too long lets nobody in, and an access list that is too long grants nothing.

A panic while a view or a constraint is printed is caught, and costs that object. No test provokes one. Elsewhere in the reading of catalogs
a panic still ends the pageserver.

## What remains

The rows of lasting objects are all in memory, so a role with `CREATE` can grow a pageserver as it grows the catalogs, and by up
to 64 kB more for each object. An owner with more than about 2,000 tables that each have over 32 kB of enum labels meets the limit without meaning harm.

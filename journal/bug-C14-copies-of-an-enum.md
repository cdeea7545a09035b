# C14: one role's enum took every node past its memory

**How it showed.** An enum of 2,900 labels and 5,000 functions that take it made a pageserver hold 3.7 GB of its 2, and stopped another role's table.

**Cause.** Each column and parameter had its own copy of the labels, in each catalog that is kept, in each message and in each cut.

**Fix.** Equal enums and composite types are one `Arc` in a process, however they got there. A collection of objects that is written out has each such type once, and then a stub.
Counting small objects towards their owner's limit was considered and not done: it would refuse the views of a schema for each tenant.

**Left.** Small objects still have no common limit, so many views with large constants add up. How a composite's fields are stored is shared in memory, but is written out for each column that has it.

**Test.** `exactness/catalogs`: `a_type_is_kept_and_sent_once_however_many_objects_have_it`. The script's nodes hold 70 to 146 MB, and 87 to 213 MB with 35,000 functions.

**Cost.** The feed's protocol has version 4, and the lake's records format 3; format 2 is still read. Each use of such a type is hashed once. Unmeasured.

**Checked independently.** Two enums with the same labels in other orders, in columns, a domain, arrays, a composite, a range and a view, were made by
a6a0212 and taken to this version. Labels were added and renamed, one change was rolled back, the types swapped names, the composite was altered, and a
copy of the database changed its own type. At each of seven positions, labels and order were the primary's: at once, after a restart of the query node, and
with it and the pageservers emptied. `scripts/try-upgrade` passes from a6a0212 in all six ways.

What is left is shown by `columnar/small_objects_exhaust_a_node` in tests/bugs.

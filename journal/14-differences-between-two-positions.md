# One primitive: the difference between two positions, from pages

## The problem

Cuts, the query nodes' tail and reads at old positions all need "what changed in the tables between A and
B", exactly, with no key, no replication slot and no help from the primary. Two things make that hard. A
commit changes what is visible without touching a page. And the log does not hold whole rows: an update
logs only the bytes that differ, and an unchanged out-of-line value not at all.

## Options

**Decode log records** into rows, and hold them by transaction until it ends. Not built. It needs the page
anyway for the reasons above, it needs a second path for rewritten tables and first loads, and it keeps state
for each open transaction on every pageserver, which a restart must rebuild.

**Compare pages.** Take each candidate block at A and at B, judge each tuple by the commit status at that
position, and report what differs. One path then serves everything, and a version that lived only between A
and B costs nothing. The blocks whose visibility a later commit can change are noted in the reader's
cursor, so pageservers keep nothing and any replica can answer.

Its cost is that every touched page is made twice and all its tuples judged twice. Making a page means
redoing up to 256 changes, perhaps from several layers, so the first question was whether that is
affordable every 20 ms.

`make bench-differences ARGS="--bookings 2000000 --rate 12000 --seconds 15"`, one run each, on 32 cores
that others kept at a load of 35 to 50:

| A step every 20 ms | Writes a second | p50 | p99 | The pageserver's cores, less those with no reader |
|---|---|---|---|---|
| Each page at A made from the layers | 9,900 | 20.8 ms | 70 ms | 1.16 |
| **From a cache of the 32,768 pages last compared** | 8,800 | 8.2 ms | 26 ms | 0.18 |

In both, the page at B is the page at A plus the changes between. Two other runs with the cache, at about
15,000 and 17,000 writes a second (all that the busy machine would give), took 0.70 and 0.58 cores more
than with no reader, and 15 ms a step. So the figure at 40,000 is not measured: expect between one and two
cores. Its profile is flat: copying pages 12% of the pageserver, judging tuples 7%.

All 5.35 million rows came in 0.82 s, with 8 tasks at once. A backlog of 17 s, with 193,000 rows born and
80,000 ended, took 0.30 s. With the machine's load at 127, 20 million rows took 6.2 s, and the pageserver's
resident memory, sampled every 3 s through that run, was at most 750 MB.

## The choice and its cost

Pages, with the cache. The interface hides it, so a feed from records can still be measured against it.

- Each reader pays for its own steps: four query nodes compare each page four times. A reader that is behind
  another also misses the cache on pages that the other has moved on.
- The cursor grows with open transactions and subtransactions, and travels with every request.
- A transaction that died with its primary has no end in the log, so its entries would have stayed until
  vacuum forgot its id. The state now notes, at a boot's checkpoint, below which id nothing can still end.

## How we know that the tests can fail

The random workloads passed at their first run, which proves little. Six faults were put in, one at a time,
and each failed them: a lost speculative insert taken as visible, a row lock taken for a delete, a
multixact's first member taken for its updater, an open delete left out of the cursor, a reused slot taken
for the same version, and freezing ignored.

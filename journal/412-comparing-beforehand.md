# Comparing beforehand

**The problem.** `cutover` read both databases whole while the writers waited ([L58](bugs/L58-a-cutover-without-a-comparison.md)): 19 s a gigabyte on a busy machine, and five hours for 12 TB by estimate.
Writers must still be let in only after every row has been shown equal.

## What has changed since

| Option | Verdict |
|---|---|
| One early comparison, and in the stop all keys since | A pilot runs for weeks, so that is most of what is hot, and more |
| Checking each change as it is applied, by `RETURNING` | It compares the copy with what the applier believed. A mistake in reducing a batch, or in reading a value, passes |
| **Each batch records its keys, and every few seconds those rows are read on both sides** | Chosen. Reading the first copy back is the first comparison, so no table is read whole again |

## Matching positions

| Option | Verdict |
|---|---|
| A new slot for each round, whose snapshot is an exact position, with the applier held there | A fourth slot, a wait for every open transaction of the source, and a pause in following |
| **Any snapshot of the source, and one of the copy that is a little later. Rows with keys from the batches between are left for next time** | Chosen. At the cutover there are no such batches, so it is the same code |

That needs every batch which the copy had before to show in the source's snapshot. A commit is sent before it shows, for as long as it waits for a synchronous standby.
So a batch now waits until its transactions show. That also closed a gap in the check of the tables' shape, which could miss a change that the batch itself had made.

## Changes behind its back

| Option | Verdict |
|---|---|
| The cluster's own differences between two positions | Exact, but it decodes all that the applier wrote, and the import knows no node's insides |
| PostgreSQL's counts of changed rows | A failover loses them |
| **A trigger that fires in every session, and a digest of the table's file, columns, enums and that trigger** | Chosen. Any other statement, or turning the trigger off for a moment, voids the table's proof, and it is read whole again |

The digest is read once more in the transaction that lets writers in, under the tables' locks. Before, a superuser's transaction that was open during the comparison could commit after it.

## What is still read whole in the stop

[The list](../crates/tools/import/LIMITS.md#the-stop). A table with no key that is written all the time is the likely one. Its deletes are found by their whole text, so checking its inserts as they are applied might do. That was not built.

From 15 to 18 each cutover made a twin at the source, and dropping that waits for a checkpoint. The first copy now keeps a digest of what the twins vouched for, and the same digest needs none.

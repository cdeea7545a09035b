# B27: `available` can wait for a table

Open.

**How it shows.** `available` "does not wait". But once a `REPEATABLE READ` block or a session has read a position, a statement that names a table which is still taking in a large change there
waits for it, and fails with 57P03 after `max_wait`. `columnar/available_waits_for_a_table` shows it. No answer is wrong, and a new session is answered at once.

**Cause.** Three promises meet. A block has one position, a session never goes back ([W32](W32-available-goes-back.md)), and one table holds up no other. So the first
statement reads a position that the slow table has not reached, and the node does not have that table's rows at any position that the next may use.

**An attempt that was not kept.** A block at `available` began at the newest position at hand that has every table and is not before its session's: the node's own, a landmark, or the cut.
The script then passed. But in the same cluster a block that named only `small` counted 0 rows, and still did 20 s later, while a statement outside a block saw its row. So one stuck table
silently made every block stale, without a bound, which is worse than an error that names that table. And a session that read `small` and then `large` outside a block failed as before.
A first statement cannot know what the block will name next, so any choice of position either is not the newest for `small`, or lacks `large`.

**What else was weighed.** None of these was built.

- *Fail at once.* It keeps the word, and turns every wait of a few hundred milliseconds, after any large commit, into an error. A session that wants this sets a short `tidemark.max_wait`.
- *Begin as far back as the slowest table of all.* Nothing waits then, but one load makes `available` minutes old for every table, and hides the tables that were made since.
- *Go back for that statement.* That was W32, a wrong answer.
- *Read the table from the pageservers.* That is the same large change, and so the same wait.

# B64: `verify` gave up on a table that was only slow

**How it showed.** By reading [C39](bug-C39-a-read-of-the-past-has-no-time-limit.md)'s fix, and then by `command/verify_gives_up_on_a_slow_table`.
A table that took over 5 minutes to reach the position "could not be compared". The message said to raise `tidemark.max_wait`, which a user of `verify` or `import` cannot.

**Cause.** `verify` sets `max_wait` to 5 minutes, for the query node to come to the position. Since C39 that also bounds the wait for a table, which had no limit.

**Fix.** Before each table, `verify` reaches the position with a statement that reads nothing, within those 5 minutes. The table then has a day.

**Test.** The script, which puts the query node's clocks ten minutes ahead while the table waits. It fails on ceb3d6a. This fix has not been checked independently.

**Cost.** One more round trip for each table. If the pageservers go away when the row store has given all of a table, `verify` waits for them for up to a day, or until it is interrupted. Before C39 it waited for ever.

# B64: `verify` gave up on a table that was only slow

**How it showed.** By reading [C39](C39-a-read-of-the-past-has-no-time-limit.md)'s fix, and then by `command/verify_gives_up_on_a_slow_table`.
A table that took over 5 minutes to reach the position "could not be compared". The message said to raise `tidemark.max_wait`, which a user of `verify` or `import` cannot.

**Cause.** `verify` sets `max_wait` to 5 minutes, for the query node to come to the position. Since C39 that also bounds the wait for a table, which had no limit.

**Fix.** Before each table, `verify` reaches the position with a statement that reads nothing, within those 5 minutes. The table then has a day.

**Test.** The script, which puts the query node's clocks ten minutes ahead while the table waits. It fails on ceb3d6a.
`analytic/verify`: `a_table_may_take_ten_minutes_to_reach_the_position` does the same, and fails with 5 minutes in place of the day.

**Cost.** One more round trip for each table. If the pageservers go away when the row store has given all of a table, `verify` waits for them for up to a day, or until it is interrupted. Before C39 it waited for ever.

**Checked independently**, on 9498a74. While a table waited for frozen pageservers, SIGINT and SIGTERM each ended `verify` within 3 s, and left no process or directory. A query node that died was reported at once,
an unreadable data file in 6 s, and pageservers that died or froze before the row store had given its rows in a minute.
The cost is as stated: with the pageservers killed after that, `verify` said nothing for 90 s and across ten minutes of the query node's clock, and named the table once that clock had passed the day.
On a loaded machine the script's way of stopping the pageservers came too early in four tries of five. The suite's test stops them when the table is asked for.

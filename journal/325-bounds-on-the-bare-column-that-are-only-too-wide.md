# 325: Bounds on the bare column, which are only ever too wide

**Problem.** Only a bare column beside a constant skipped row groups. At e56d42f9, `sent_at::date`, `date_trunc`, `extract`, `AT TIME ZONE` and a scalar subquery
read the whole table, and so did `max(sent_at)` (`query/usual_date_filters_skip_no_file`). Sizing for queries that no total serves assumes that dates prune.

| Option | Verdict |
|---|---|
| Replace the filter by an equal range | Not built. Where clocks go back over midnight, as in St John's until 2011, a date is two ranges. Any slip is a wrong answer |
| Compute the function of each row group's least and greatest value | Not built. In a zone it is not monotonic, and each scan would pay for each group |
| Widen by the largest offset of any zone | Not built. By arithmetic, one day becomes three or more, and 2% of 180 is 3.6 |
| **Keep the filter, and add bounds by the offsets in force around each end** | Built. They are exact, but for the size of a change of clocks within three days of an end |

**How.** Each call is a few steps: to a zone's clocks, from them, a shift, a truncation. Spans are carried back through those. Truncations and fields, such as a year, are not
inverted by hand: bisection runs the very code that the filter runs. A month counts once the year is known, and a day once the month is.

**Edges.** Infinities, years before Christ and overflow have one rule. Only the years 1500 to 9000 are reasoned about, and under any function that may fail, all other rows pass.
So an overflow that PostgreSQL reports is still reported. The cost is that a row group with such a value is always read. Mere conversions, such as `::date`, do not pay it.

**Subqueries.** A join that holds one row puts it into its conditions, and gives the hull of their spans to a sieve. A sieve has one range, so functions that may fail gain nothing there.

**`min` and `max`.** Statistics alone cannot answer, since the extreme row may be deleted or in the tail. The sieve of `ORDER BY … LIMIT 1` is right in both cases. One thread
reads a batch of the last piece before the others start, or each would read a row group before there was a bound. The least and the greatest get a scan each.

| Row groups read, by `exactness/date_filters.rs` | e56d42f9 | Now |
|---|--:|--:|
| One day of 180, written in 19 ways with constants | 180 | 1 to 3 |
| The same in 3 ways with a subquery | 180 | 1 to 3 |
| `max` of a table of four | 4 | 1 |

Over 1,000 generated filters at 14 odd times and zones gave PostgreSQL's rows or its error. The time that planning takes was not measured: a field costs some 50 evaluations for each partition.

**Left.** Pieces are read in the table's order, and not by their statistics. So the extreme of a partitioned table, or of one whose tail has only old rows, reads more than it must.

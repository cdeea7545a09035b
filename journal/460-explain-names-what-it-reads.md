# 460: EXPLAIN names what it reads

**The problem.** A plan had no table's name. Its keys were `#0@0 = #3@0`, a date was `9375`, and every scan took 2 ns. Scans beneath a shared `WITH` query were missing, and `FORMAT JSON` was refused.

| Option | |
|---|---|
| Give a plan's columns their real names | Not built. DataFusion finds columns by name, so a table's own names could change what a query reads |
| Print our own plan, whose expressions have their types | Not built. It lacks the sorts and exchanges that are added later, and the figures belong to those operators |
| **Keep the numbers, with a legend beside the plan** | Chosen (`sql/src/legend.rs`). Only `EXPLAIN` reads it, so a mistake there changes no answer |

The legend has each table's column, and each copy of one. Operators that only copy or pass rows on are left out, which took one plan of a join from 20 lines to 10.
Only `#3@0` is replaced, with its place, so a text such as `'#3'` stays as it is.

A scan times its polls, and the gaps after those that had to wait. It reads the clock twice for each batch, with or without `ANALYZE`.
A grouped scan of 2 million rows took 64 ms of CPU before and 62 after, in one run each.

**Left.** Joins, groupings and sorts poll their inputs, so the same stopwatch would count a scan twice. They showed nanoseconds or nothing, and now show no time.
A time that is compared outside a scan is still a bare number.

**Test.** `analytic explain::`.

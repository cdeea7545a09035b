# C42: sorts that outlived their cancel

Found by independent review.

**How it showed.** `ORDER BY amount, id OFFSET 5000000 LIMIT 5` went on for 54 s of CPU after its timeout.

**Cause.** Stopped work unwinds when it is polled, reaches a checkpoint or allocates much. A sort in place does none of those. DataFusion keeps the first
`OFFSET + LIMIT` rows in a heap in each partition, and sorts all of it in one call.

**Looking for more.** 24 statements over 5 million rows were each cancelled after 1, 3, 7 and 15 s of the node's CPU, on four cores, and the CPU after the error was measured.

| Statement | Most CPU after the cancel, before the fix | Fix |
|---|--:|---|
| A deep page, by a number and by a text | 13.4 s, 8.6 s | A heap only up to 131,072 rows. Beyond that a whole sort, which works in batches and spills |
| `array_agg(... ORDER BY)`, `mode`, `percentile_disc` | 14.5 s, 12.5 s, 9.5 s | A checkpoint in the sort of `Collect`, and of `SortedFloats` |
| `jsonb_object_agg` | 1.6 s | A checkpoint in the sort of an object's keys |
| A window with 5 million partitions; `count(DISTINCT uuid)` | 2.0 s, 1.8 s | None. Not traced: probably the freeing of millions of small allocations, which must be done anyway |
| Eight other windows, four joins with few keys or none, a large grouping, `WITH TIES` and two others | 0.2 s | |

**Wrong guess.** That joins on a key with two values, and frames that are folded again for each row, would be the worst. They run for ever, but stop at once.

**Tests.** `analytic/load`: `a_deep_page_is_sorted_in_batches`, which fails for memory with the heap. A test in `folds.rs` stops the work and then finishes a fold.

**Seen on the way, and left.** With `--query-memory 256MB`, a sort of 4 million narrow rows by two keys fails with 53200 instead of spilling, with or without an `OFFSET`, as it did before.

# `verify` in pieces, and copies bounded by bytes

**Problem.** Independent testing put `verify` of 12 TB at four days, and `restore --to` at 29 hours. Memory was bounded already. But a table was one stream on each side, one lost connection wasted all of it, and nothing showed progress.
A copy moved 16 objects at once, whatever their size, through a store that takes seconds.

## Dividing a table

| Option | Against |
|---|---|
| Digests on the shards | They would come from our own decoder. The point is to ask PostgreSQL |
| By a hash, or by the key | Each piece scans everything, or needs a key |
| A setting that hides other stripes | This was the first plan. It would also hide rows from a policy's subquery, and a fallback would ignore it |
| **`WHERE ctid >= '(a,0)' AND ctid < '(b,0)'` on both sides** | The analytic endpoint has to learn that one form, and give PostgreSQL's answer to it |

A table has at most 1,024 pieces, since each reads a row group of every file of scattered updates. Up to 16 run at once, on all query nodes, and one whose session ends is tried again.
The first form gave a wrong answer where an alias had named a column `ctid`.

| 5 million rows, 788 MB. Development builds in turns, at a load of 190 to 225 | Before | After |
|---|--:|--:|
| Seconds | 25.9 · 24.9 | 15.7 · 10.7 |
| The command's CPU-seconds | 14.1 · 13.3 | 15.2 · 14.4 |

Twelve pieces on idle cores should gain far more, which was not run. The next cost is the client library's message for each row.

## Copying

`restore`, `backup` and `verify`'s reading of the bucket now have up to 256 objects under way, within a sixteenth of the memory. A copy inside the store would be faster still, but checks nothing and needs one store.

`restore --to` of 271 small objects, from a store of 2 to 5 s into a fast one, took 207 s before and 152 s after, once each and side by side. We had expected far less.
By arithmetic most of the rest was the ledger's 250 layers, which were fetched twice beforehand, still 16 at once. They now go by the same bound, which has not been timed. Nor has `backup`, or a copy that fills the memory.

An interrupted `restore --to` still starts over, and the names of all objects are in memory.

## Archived WAL

`verify` passed while a run of the log was damaged, though the next `backup` would fail on it. Nothing else reads old runs, so it now reads those within the retention, and fails.
A run that is *missing* is named, and is no failure. The layers hold its rows, the status already reports the gap, and nobody could make `verify` pass again for a day.
The first test damaged the genesis's run, which no retained position needs, and so rightly passed.

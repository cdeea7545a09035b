# Kept totals end near 20 GB

## The problem

In [232](232-real-rows-at-three-sizes.md), `audit` took 45 ms at 2.6 GB, 116 at 11.8 and 3,029 at 49.3. Its p95 of 5.7 s still kept the job's limit of 10. No answer was wrong. This is B127, and it is open.

## The cause

[Totals are kept of each file](94-totals-that-are-kept-of-each-file.md), in a thirty-second of `--query-memory`, which is 534 MB by default. A file of 600,000 bookings has most of the 50,000 sailings and 100,000 customers. So totals grow with the table.

| Real rows | 2.6 GB | 11.8 GB | 49.3 GB |
|---|--:|--:|--:|
| `tidemark_query_totals_bytes` as the job begins, MB | 66 | 291 | 492, and it stays there |
| Bytes a booking | 4.4 | 4.3 | It would need 1.2 GB |

So the job's totals fit while the query node's memory is about 0.8 of the database's size: up to 20 GB by default.

The cache of decoded columns was full too, and was the first suspect. But with no writers, five audits in a row decoded under ten columns each, and still took 5.0 to 6.9 s of CPU.
`cancellations_by_segment` then took 2.2, 1.7 and 0.24 s, and after one more audit 1.5 again. So one aggregate that does not fit also drives out those that would.
A run with more memory, which would prove it, was not made.

## Options

None is built, and the gains are arithmetic.

| Option | |
|---|---|
| A larger share of the memory | An eighth moves the limit to 80 GB, at the joins' cost |
| Stop keeping an aggregate's totals once it has a share of the room | It saves the other queries, and not the large one |
| Totals on disk | 300 GB at 12 TB, of which an audit merges a good part |
| **One total for many old files**, as 94 proposed | Its size follows the groups, and not the rows. Only this serves 12 TB. It still needs a bit for each row, or the ended rows from the cuts |

# 356: Strays are copied, and never moved

**The problem.** New rows fill the holes that a vacuum has made, and an image keeps heap order. After 0.1% of a table's rows were updated, the last hour read 38 row groups of 38, where it had read 1.
Sizing for queries that no total serves assumes that dates prune (journal 325). The goal: one day of 180 reads 2% of the row groups, and twice that after 5% churn.

**The floor** is the rows that match, and a row group at each end. The last hour's rows really are in every old row group, so no bounds alone can reach it.

| Option | Verdict |
|---|---|
| Several ranges for each row group | Not enough by itself. It mends a day in the past, but the last hour still reads every group for its few rows |
| The outliers' places, and only their pages of Parquet | Not built. A page has 20,000 rows, so at 0.1% each has twenty |
| Move outliers to small files sorted by time, and mask them in the image | Not built. Estimated at 900 lines. A row would change files outside the stripe's image, in the publisher, the vectors, the export and the digests. A slip loses a row |
| Have the query node find and keep them | Not built. No format changes, but a new node's first query reads the whole table, 2,700 CPU seconds at 12 TB |
| **A second copy in the same file, with no life of its own** | Built. A bundle lists its rows' numbers in the row group, whose liveness is theirs. Nothing but the writer and the scan knows of it |

A copy costs its share of the file: 5% at 5% churn, and at most a quarter. Only images and merged files have any, since a cut waits for its own files, and those are soon merged.
The lake's format is 16. Older files have no strays, and get them with their stripe's next image.

## Which rows stray

The choice bears only on speed, since all bounds are then taken from the values. Times are looked at, and integers that mostly count up. The medians of neighbouring rows give the settled range.

**Wrong guess.** The first fences were a multiple of the narrowest range with half the values, and strays had to make the range four times as wide. That is right for a large table. In one of
seven row groups, each 27 days wide, the last hour still read five.

## What it gains

Row groups read, in 3.6 million rows over 180 days. A random 5% were then updated, the table was vacuumed, and as many new rows filled the holes. Answers were the primary's.

| | Loaded | After the churn |
|---|--:|--:|
| All | 98 | 103 |
| A day in February, and one in May | 2, 1 | 4, 3 |
| The last hour | 1 | 1, and 226 strays |

The further two are probably among the five at the table's end, where the updates put old rows. The old code was not run on this table. On one of a million rows with 0.1% churn, the last hour reads 1 row group of 8.
What finding and copying strays adds to an image's CPU was not measured.

## Planning over many files

A statement passed over all files five or more times, and one that a total served also listed every row group of the scan that it did not run. Now each group of 1,024 files keeps a flat array of a column's ranges, made when
it is first asked for. Beyond 256 files, rows are estimated from those arrays, and only a scan that will run lists its pieces.

A summary for each group was the first idea, and was not built: an image joins the newest group, so a group soon has files of all ages.

One pass over 114,000 made-up files, for a few hours. CPU ms of a debug build on a crowded machine. A whole statement was not timed at this size, and makes about three such passes.

| | File by file | By the arrays | The first, which makes them |
|---|--:|--:|--:|
| Files in the order of time | 35 to 36 | 0.02 | 42 |
| Shuffled, each with three more ranges of strays | 51 to 52 | 2.1 to 2.6 | 48 |

A group that a cut has changed makes its arrays again. A total that must compare two positions' files, after a step that lacked values, still passes over all.

## Left

- A row group in which over a quarter of the rows stray is read whole. So are those at the table's end that hold nothing but rows that updates have moved there, in no order.
- Where moved rows have times of all ages, a day opens every file and reads one bundle of each row group.
- Other engines gain nothing: Parquet's and Iceberg's bounds are those of all rows.
- An image's digest and `verify` read the row groups, not the copies. Those have checksums, and come from the same arrays by the same encoder.

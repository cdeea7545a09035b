# From a heap address to a row of a file

**The problem.** A difference names ended rows by heap address, and a deletion vector wants row numbers. The publisher
must translate each ended address once, and a query all that have ended since its cut, each time. A map of every row
would not fit in memory, and the publisher should not have to download rows.

Rows are written in heap order, so a row's number is the rank of its address in its file. Two forms of that set, measured
with 75 rows to a page, looking up 5% of the rows in order. One run on a busy machine; our code was less optimised than
the library's.

| File | Rows | | Stored, bytes | In memory, bytes | A lookup, ns |
|---|---|---|---|---|---|
| A full stripe | 614,400 | Roaring bitmap | 705 | 33,000 | 3,300 |
| | | Runs | 30 | 131,000 | 8 |
| A stripe with 10% holes | 552,804 | Roaring bitmap | 178,000 | 249,000 | 25,000 |
| | | Runs | 60,000 | 994,000 | 25 |
| Scattered updates | 74,933 | Roaring bitmap | 149,000 | 162,000 | 1,500 |
| | | Runs | 156,000 | 1,193,000 | 80 |

The bitmap's rank counts from the start each time; a run knows the number of its first row. We keep runs, and pay four to
seven times the memory, in a cache of bounded size, for a lookup that a query can afford. Walking the bitmap beside the
addresses would have been the fairer rival, and was not measured: its time follows the file, not the changes.

**Where it is kept.** Inside the Parquet file, between the last row group and the footer, with the file's own columns and
its row groups' statistics. A file of its own would be a seventh object for each table and cut, and a place in the Puffin
file would keep old deletion vectors alive for as long as the rows. DuckDB and pyiceberg do not notice it. The hidden
address column is still written, for tools other than ours; with it a booking takes 23.8 bytes.

**The cost.** Updates that are spread over a table of terabytes touch the index of most files in each cut, and rewrite
most deletion vectors. The publisher's cache of indexes, 2 GB on disk, would then be too small. That was not measured.

# Parquet by column chunk

**The problem.** A file had one checksum, so it was fetched and cached whole. A node with an empty disk that scanned two columns ended with every byte of the table.
At 12 TB a cold scan of 90 days would fetch about 0.8 TB, and no cache would hold it.

**Measured** on a table of 6 million real rows in 8 columns: 1,090 MB of heap, and 322 MB of Parquet in 17 or 18 images. The query node's directory was
emptied, and `SELECT sum(amount) FROM t WHERE lane > 3` was checked against PostgreSQL. Those two columns are 6.1% of the files, or 19.8 MB. One run each, of a development
build on a busy machine, so only bytes and requests count.

| | Bytes fetched | Requests |
|---|--:|--:|
| 7f11d97, two columns | 323 MB | 20 |
| By chunk, two columns | **19.8 MB** | 158 |
| By chunk, all eight | 322 MB | 89 |

With the store at 2 to 5 s the two columns took 5 s, since all their requests are in flight at once. A table of 5 GB was not run.

## The choices

**Where the checksums are.** In the file's own index, with each chunk's place. Parquet's page checksums would have needed the footer, which has none itself, and
a third request. The footer is no longer read at all, and a column is decoded by the code that rebuilds pages from a chunk, so there is one decoder where there were two.
A file of an older format has no such list. It is still fetched whole, and is not written anew for this alone.

**Requests.** One for each chunk was the first plan. For all columns that is 8 times as many as now here, and 30 times for a table of 30 columns, at seconds each.
So neighbours share a request of up to 8 MB, with gaps of at most half the wanted bytes. Each chunk is still checked and cached by itself. Sharing is only ever
a prefetch: whatever goes wrong with it, the chunk's own read tries again and names the object. A file of up to 256 kB is fetched whole.

**Side by side.** A scan reads a row group's columns one after another, filters first. That cost nothing while opening a file fetched all of it. Now the scan
names the columns as it opens a share, 16 shares ahead in each partition. It leaves out those that it has decoded in memory. It fetches the other columns
of a row group even if the filter then passes no row.

**What is fetched unasked.** A new cut's files, whole, as before: queries on recent data must not wait for the store. But a node that starts used to fetch up to half
its cache, whatever it would be asked. It now fetches the indexes, the deletion vectors, and tables of up to 8 MB. The price is that after an empty start, the first
query on each column of a larger table needs the store.

## For the next engineer

- A new cut's images are fetched whole by every node, though they are mostly old rows. Fetching only the columns that the node has read of that table would end that.
- `SELECT *` fetches neither the addresses nor the empty overflow fields, but for those in a request's gaps.
- The local cache has a file for each chunk, counted as 16 kB at least.

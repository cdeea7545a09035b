# 199: decoded columns as short codes

**Problem.** Our lead over DuckDB on Parquet comes from the cache of decoded columns, and without it we take 1.3 times its time. Arrow has 16 bytes for each decimal and each text.
So TPC-H 1 reads 100 bytes a row, or 6 GB at scale 10, and the default cache has 3.2. That was worked out, not observed.

**Decision.** The cache holds a row group's column as codes (`scan/packed.rs`): integers and decimals as offsets of one, two or four bytes from the least, and texts with up to 255 values as one byte.
The same query's columns then come to 12 bytes a row. Rows are selected while they are codes, and a filter on one column tests each possible value once, and then looks the codes up.

The range is a row group's and not a batch's, which would give shorter codes for sorted keys. One array can be gathered from in one step, and needs one table of tested values.

**Cost.** Each read widens its rows again, and a first read packs them.

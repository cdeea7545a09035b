# W20: DuckDB's time travel read an empty table

**How it showed.** `AT (TIMESTAMP => …)` gave 10 rows until the next cut, and then none, with no error.

**Cause.** The metadata listed one snapshot, and DuckDB takes a table to be empty before its first.

**Fix.** It lists one more, dated 1970, whose manifest list does not exist and has a name that says what to do. Any earlier time finds that one, and fails.
Listing the retained snapshots would not do: the time before the oldest would still read as empty.

**Test.** `exactness/outside` asks DuckDB for the past of every table that it reads, and wants that error.

**Cost.** A tool that opens every snapshot of a table, as pyiceberg's `inspect.all_manifests` does, now fails.

**Checked independently.** Times, snapshot ids and the metadata file by its path were right or failed, but for the very start of 1970, which read as empty. The snapshot is now dated 0.
A time before 1970 still reads as empty.

What is left is shown by `columnar/time_travel_before_the_epoch_reads_an_empty_table` in tests/bugs.

# W20: DuckDB's time travel read an empty table

**How it showed.** `AT (TIMESTAMP => …)` gave 10 rows until the next cut, and then none, with no error.

**Cause.** The metadata listed one snapshot, and DuckDB takes a table to be empty before its first.

**Fix.** It lists one more, whose manifest list does not exist and has a name that says what to do. Any earlier time finds that one, and fails.
Listing the retained snapshots would not do: the time before the oldest would still read as empty.

DuckDB goes by the log of snapshots, so there it is dated at DuckDB's `-infinity`. The snapshot's own date stays 1970, since pyiceberg turns dates into Python's, which begin in the year 1.
For the same reason the catalog gives pyiceberg, by its `User-Agent`, a log that begins in that year.

**Test.** `exactness/outside` asks DuckDB for every table that it reads in 2020, and for one in 1969, on its earliest day and at `-infinity`, and wants that error. It also has pyiceberg list the history.

**Cost.** A tool that opens every snapshot of a table, as pyiceberg's `inspect.all_manifests` does, now fails. So does its `inspect.history` for a metadata file that is opened by its path.
Such files that an earlier version wrote keep their dates, until the table changes. The catalog's answers do not.

**Checked independently.** Times, snapshot ids and the metadata file by its path were right or failed, but for the very start of 1970 and all before it, which read as empty. That led to the dates above.
Those were checked again, at seven times from `-infinity` to an hour ago, by snapshot ids, and through pyiceberg. None read as empty. Asking only one table for the earliest times
loses nothing, since every table's metadata has the same dates, and the test still asks all that it did before them.

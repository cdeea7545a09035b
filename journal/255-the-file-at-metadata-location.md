# The file at `metadata-location` has the answer's names, or does not exist

**Problem.** The catalog changed a table's schema for each request, and still named the stored file. By the REST specification a client may read that file instead.
Checked independently: ClickHouse 26.12 does, and read 500 yen as 5, since `money` was renamed only in the answer. pyiceberg's `StaticTable` and DuckDB's `iceberg_scan` did the same.
By reading, Iceberg's Java client also ignores a refreshed answer whose location is unchanged, so it missed a stand-in that came with no write to the table.

| Option | Verdict |
|---|---|
| The query node serves the file, by an `http://` location | Not built. pyiceberg refuses such a location |
| The query node writes a file for each answer | Not built. It adds a write of 2 to 5 s to a load, and a second writer to the lake |
| Store every difference | Impossible for stand-ins and fitted decimals, which depend on the client |
| Name a missing file whenever the answer differs | Right, but ClickHouse would lose each table that has yen |
| **Store the name of `money`, and name a missing file if any name still differs** | Chosen |

**What is stored.** The publisher names `money` by the database's `lc_monetary`. A table whose names do not suit that gets a new snapshot in the next cut, with no new rows. That also mends what earlier releases stored.

**The rule.** The catalog compares the names in its answer with the file's. If they differ, the location is a file that does not exist, whose name says why and has a checksum of the names.
That covers stand-ins, a held-back table whose currency has changed, and whatever is renamed in future. The checksum makes Java's client see the change.

**Decimals.** Clients other than DuckDB and Java's now get the stored type, as the file has it. Those two get the same values with other whole digits, and use the answer.

**Left.** `tidemark.held-back-from` and `tidemark.as-of` are only in the answer. The file's `tidemark.lsn` is still a position at which its rows are the table's. ClickHouse was not run again.

**Test.** `tests/regress/lake/metadata_file_divides_yen_by_a_hundred.sh`, which fails on e56d42f9.

# W1: DuckDB applied one file's deletion vector to others

**How it showed.** After two plain updates DuckDB, with its defaults, counted 5,563 of 10,000 rows. pyiceberg was right.

**Cause.** A cut put all of a table's vectors in one Puffin file. That is valid, but DuckDB takes a vector from the start of whatever range of the file it has cached.

**Fix.** Each vector has a Puffin file of its own. A table that still has a vector behind another is untidy, so the first cut after an upgrade writes those again,
whether or not the table changes. Until then the catalog answers 503 for it.

**Test.** `exactness/outside`: `scattered_changes_over_many_files_and_cuts`. In the lake: `a_vector_that_shares_its_file_is_written_again`.

**Cost.** A cut writes one object for each data file that has lost a row, where it wrote one for the table. Cuts are spaced by their objects, so they come less often.
Under `tidemark bench --rate 500 --connections 50 --analysts 5 --bookings 2000000 --time 200s --seed 1`, one run each, the lake got this much a minute:

| | Objects | Of them Puffin files | Cuts |
|---|---|---|---|
| a6a0212 | 73 | 9 | 3 |
| Now | 69 | 25 | 2 |

The full job was not measured. It has more files, and cuts come at least once a minute, so it may write more than 100.

**Checked independently.** a6a0212 wrote plain, partitioned and inherited tables with random scattered changes, and DuckDB misread all six in the run that was counted. After the upgrade they were right within
about a second, unasked, two that never changed again among them. Then came 51 rounds of such changes on one and two shards, with compactions, killed publishers and restarts, and up to 18 vectors in a snapshot.
942 reads by pyiceberg, a new DuckDB and a long-lived one all equalled PostgreSQL's.

**Checked independently, under migrations.** 1,500 random steps added, dropped, renamed, swapped and retyped columns, swapped tables, attached partitions and changed an enum, with cuts and compactions between.
In 11,400 reads, with filters, DuckDB and pyiceberg gave PostgreSQL's rows, and a column lost its name only while a row was infinite (W18). One filter of pyiceberg's differs: `c != x` takes
the nulls of files that are older than `c`. docs/limits.md says so.

# W1: DuckDB applied one file's deletion vector to others

**How it showed.** After two plain updates DuckDB, with its defaults, counted 5,563 of 10,000 rows. pyiceberg was right.

**Cause.** A cut put all of a table's vectors in one Puffin file. That is valid, but DuckDB takes a vector from the start of whatever range of the file it has cached.

**Fix.** Each vector has a Puffin file of its own. A table that still has a vector behind another is untidy, so the first cut after an upgrade writes those again,
whether or not the table changes. Until then the catalog answers 503 for it.

**Test.** `exactness/outside`: `scattered_changes_over_many_files_and_cuts`. In the lake: `a_vector_that_shares_its_file_is_written_again`.

**Cost.** A cut writes one object for each data file that has lost a row, where it wrote one for the table. Cuts are spaced by their objects, so they come less often.

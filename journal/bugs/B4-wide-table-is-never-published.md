# B4: a wide table of one row was never published

Open in part.

**How it showed.** With `--pageserver-memory 2GB`, one row of 300 integers failed every try with "writing it takes too much memory". So did one value of 55 MB.
`checkpoint --compact` failed for 1,600 columns.

**Cause.** Parquet's writer reserves 1 MB for each delta encoder, and over 100 kB more for each column's compressor and dictionary. It copies a long value twice for its bounds.
And the publisher kept the last file in memory while it wrote the next.

**Fix.**

- Only a file's first 64 integer columns, and the address, are delta-encoded.
- With more than 512 fields, a row group is written plain, and one compressor then takes its pages in turn (`row_group.rs`). The codec is the same, so images keep their format.
- A row of 16 MB or more that is written by itself is a row group without Parquet's bounds for its text. The publisher has no other file of the table in memory beside a piece of 32 MB.

**Tests.** `analytic/isolation`: `the_widest_table_is_published_with_the_least_memory`, `the_widest_table_is_imaged_with_the_least_memory` and
`the_longest_rows_are_published_with_the_least_memory`. `exactness/outside`: `a_wide_table_and_a_long_row`. `columnar/wide_table_is_never_published` passes.

**Cost.** Wide tables have no dictionaries and may compress less. A very long row has a file of its own, whose upload is waited for. Unmeasured. Old files are read as before.

**Checked independently.** Tables of 257 to 1,600 columns, of some 100 types and arrays of them with their edge values and nulls, one of 45,000 rows, and values of 17 to 34 MB in wide and narrow tables
were published, changed, imaged, and restored from the bucket alone. Both endpoints gave the same rows at each stage, `verify_heapam` found nothing, and after the restore DuckDB and pyiceberg read
every table right. Nothing was found. The move of `is_publisher` changes no test.

## A value that decompresses to 96 MB

**How it showed.** With 2GB it was neither read nor published: `columnar/long_value_exhausts_a_worker`.

**Cause.** Copies. A worker had the value five times. The publisher's job may have about 280 MB, and copied it twice for our own bounds, and then three times or more in Parquet's writer.

**Fix.**

- In the worker, the decompressed bytes become the column's buffer, Arrow's stream has room enough not to double, and the report is not copied.
- A text's bounds are cut short before they are copied.
- Each text or `bytea` of a long row is compressed from where it lies, into a page of our own making (`chunk_of`). It is an ordinary plain page, so no format changes.

**Tests.** `analytic/isolation`: `a_value_that_decompresses_to_nearly_twice_a_rows_limit_is_read_and_published`. `exactness/outside`: `a_long_rows_other_values` has other engines read such pages.

**A test that changed.** The row of `a_row_that_ends_its_worker_costs_only_its_table`, 124 MB, is now read and published. It has a fifth value, of 0.99 MB, so that it still ends its worker.
The assertions are the same.

**Checked independently.** Nothing was found. Rows of 17 MB and more, in a narrow and a wide table, had text with multibyte characters at the bounds' cut, `bytea`, `jsonb`, arrays, nulls and empty strings, compressed and not.
The query node, DuckDB and pyiceberg read them as the primary does, also with filters: when published, when imaged, and after the pageserver was wiped. The long `jsonb` was withheld, so only the query node's reading of it was compared.
The first test and `long_value_exhausts_a_worker` fail on af4d9c3. `a_long_rows_other_values` passes there too: it guards the new pages. The changed test is as strict, and passes on af4d9c3. Its worker
ends from a fifth value of 0.5 MB on, and not with 0.25 MB. The two scripts have every check of the one that they were split from, and a `checkpoint` besides.

**Attempts that failed.** The worker's part alone left the publisher without room. Writing long values without a dictionary was worse: the library then reserves twice the page to compress it, and rows
of 61 MB failed again. Leaving their pages plain until the row group ends still has three copies.

## Left

A worker has a row twice, so one within about 1 MB of the limit on what it may decode to is still too much. And three rows of 61 MB on one page, or one such `jsonb`, are published but not imaged:
a page is imaged with all that it points to, in one file in memory, so that takes a section with several data files. `columnar/page_of_long_values_is_never_imaged` shows it. Each is an error that names the table.

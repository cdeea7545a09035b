# B4: a wide table of one row was never published

Open in part.

**How it showed.** With `--pageserver-memory 2GB`, one row of 300 integers failed every try with "writing it takes too much memory".

**Cause.** Parquet's delta encoder reserves 1 MB for each column.

**Fix.** Only a file's first 64 integer columns, and the address, are delta-encoded. A table of 1,600 columns is then published with 2GB.

**Left.** With 2GB the *image* of 1,600 columns still fails, and so `checkpoint --compact` does: the library keeps two zstd contexts for each column, which is more than a
worker may have. Another codec for wide files would be a new format of images, whose chunks are decoded without their footer.

**Test.** `analytic/isolation`: `the_widest_table_is_published_with_the_least_memory`.

**Cost.** Further integer columns have a dictionary or are plain, and may compress less. Unmeasured. Old files are read as before.

The script's other case, one value of 55 MB with 2GB, was not mended, and the script still fails for it.

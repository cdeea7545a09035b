# A value that would grow enormous stays in its bytes

## The problem

Our bounds counted what was read. But 8 bytes of a numeric are 131,072 digits, a null in an array is one bit, each level of a
composite doubles its quotation marks, compression multiplies all that by up to 255, and a column's default is stored once for all
older rows. One row of 400 kB crashed both pageservers at every restart. A JSON document stored in 2 kB stalled `latest` for a
minute. A default of 500 kB on a table of 1.3 MB took 6 GB in a merge.

Our tests had large values, and many values, but none that was small and became large.

## Options

| | |
|---|---|
| Count, and fail the table | Any role with INSERT could take a table from its analysts |
| A second array beside each column, for undecoded values | The feed, the tail, spilling, merging and digests would each have to carry it |
| **Mark the value inside its column** | Only the Parquet writer and the scan must know |

Only types of variable length can grow, and their columns hold text or bytes. So a *withheld* value is a mark and PostgreSQL's
stored bytes in hexadecimal, still compressed. No text can begin with the mark, which has a zero byte, and a `bytea` that does is
itself withheld. A malformed value is withheld too, where it used to fail its table. A scan decodes withheld values after its
filters, in batches bounded by what they make, so only a query that reads that column of that row pays or fails.

Decoding takes from a budget before it allocates. A value may make 4 kB and 512 times what it stores, and may need 32 MB. Long
numerics count by the square of their length, as their arithmetic does. The rule looks at the value alone. It must not depend on a
setting, or on the rest of the row: an image is compared with the lake, perhaps by another node and after a column was dropped.

A column's missing value is decoded once and shared by all rows. A merge counts the columns that it will add, and its files' dead
rows. A file is written in parts of at most 32 MB, whatever the rows share in memory.

## The numbers were chosen, not tuned

512 is twice what compression alone reaches, so that no ordinary text is withheld. The 32 MB began as 64. With that, a publisher
under the smallest limit on memory could not write values of 55 MB; it writes those of 33 million bytes.

We first wanted any single numeric to be decoded, since other engines could read `1e131071` before. But a million of those are a
table of 36 MB and 131 GB of text.

## What it costs

Other engines see a withheld value as null, with bytes that they cannot use in the overflow column. The bucket has it twice,
since its page is not rebuilt from it. Each query that reads it decodes it again. Files with one have no bounds for that column.

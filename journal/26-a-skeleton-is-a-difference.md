# A skeleton is the difference from what the file gives back

## The problem

A page must come back from Parquet byte for byte, and Parquet holds values, not bytes. Between the two lie
short and long length words, alignment, three forms of numeric, jsonb's binary tree, two compressors, dropped
and defaulted columns, and types that we only print. One wrong guess about any of them would be found on the
day that the last copy of a page is gone.

## The choice

**The skeleton is computed last, as a difference.** The data file is finished, read back by the rebuild's
own code, and each value is encoded and compared with its tuple. What differs is kept. So being right needs
no knowledge of types, and knowledge only makes it smaller. The price is that taking apart decodes the file
twice (to compare, and to check), and is about four times as slow as rebuilding.

**Values compressed in place are compressed again.** The other way is to keep their compressed bytes, which
for the text below is more than the whole Parquet file. A library would give valid lz4, but not a promise of
the same matches in its next release, and then a page would be lost. So both compressors are ours, about 80
lines each, and make PostgreSQL's choices. pglz hashes C's `char`, which is signed on x86-64 and not on ARM:
there, values with bytes above 127 may be kept twice.

**Tuple headers are coded by shape**: flags and the set of fields that differ from the usual, spelt once and
then numbered. Tuples are listed as they lie in the page, so offsets and lengths need no room at all.

## What it gives

`make bench-skeletons ARGS="--bookings 1000000 --rate 5000 --seconds 40"`. The development build on a busy
machine, so rates are by the thread's CPU time: the median of three, in MB of pages a second.

| | Pages, MB | Parquet, MB | Skeleton, MB | A tuple | Apart | Together |
|---|---|---|---|---|---|---|
| `booking`, as loaded | 112.2 | 23.8 | 0.072 | 0.07 B | 31 | 147 |
| `booking`, after 209,000 transactions | 122.2 | 26.8 | 0.389 | 0.36 B | 29 | 101 |
| `price`, the same | 17.3 | 0.85 | 0.166 | 0.83 B | 37 | 144 |
| `sailing`, the same: most rows updated | 7.0 | 0.26 | 0.194 | 3.5 B | 40 | 175 |
| 128 random bytes a row | 33.4 | 26.4 | 0.017 | 0.09 B | 107 | 411 |
| jsonb | 14.4 | 1.96 | 0.009 | 0.09 B | 13 | 34 |
| 20 kB of text by lz4 | 16.5 | 5.8 | 0.016 | 7.9 B | 21 | 81 |
| The same by pglz | 11.0 | 5.8 | 0.013 | 6.5 B | 11 | 27 |

A loaded table flatters the skeleton, because all rows have one xmin. `sailing` is the honest figure for a
table that lives. pglz and jsonb are the slow cases.

## Indexes were the larger half

With the tables at 29 MB, Kestrel's 79.7 MB of indexes decided the bucket's size. Measured on their pages:

| | All | `booking`'s key, 24.4 MB | By customer and time, 34.7 MB |
|---|---|---|---|
| lz4 on 16 kB, as layers are | 38.9 MB | 10.2 | 19.0 |
| zstd on 16 kB | 24.6 | 5.1 | 13.2 |
| zstd on 16 MB | 21.7 | 3.8 | 12.5 |
| Entries side by side, a plane of differences for each byte, then zstd | 11.0 | 0.17 | 8.3 |

We had expected a better compressor to be enough. It halves them, and the planes halve them again, because
an ascending key is a new literal to zstd each time. Layers on local disk stay lz4, where one page must be
quick to read. What goes to the bucket is packed in planes.

# Change layers by position, images by stripe

## The problem

A pageserver must serve any page at any position of the last day, take 50 MB of log a second, and leave
room for a table's image to become Parquet. Work must follow the rate of change, because the database
is 12 TB and mostly still.

## Options

Only the chosen one was built, so the others are judged by argument.

| Option | Against |
|---|---|
| Redo at ingest, and store every version of a page | 8 KB for each change of about 100 bytes |
| A general key-value store, keyed by page and position | Its compaction knows nothing of stripes or retention, and rewrites history that will only be deleted. Its files could not become Parquet |
| Change layers for each stripe | A flush would make a file for each stripe that changed: thousands a minute |
| **One change layer for a range of log, and images of whole stripes** | A read looks in every layer since its stripe's image |

## The choice and its cost

An image is paid for from a credit of 8 bytes of pages for each byte of changes, best gain first. Any
stripe with a change older than half the retention is imaged too, so that the layer can go. Hot pages
are not left to that: every 256th change in a row is replaced by the whole page, by a thread of its own.
Truncation, drop and database copy touch no layer; they are entries in a relation's lifetime.

The cost is depth. A database so large that the credit cannot keep up has stripes with hundreds of change
layers, each a block read. Published layers are not merged again yet, which would be the remedy.

## Measured

Release build, on a 32-core machine that was busy with other work (load average 40 to 65).

| | |
|---|---|
| One pageserver catching up on 600 MB of Kestrel's log, while it uploads | 134 MB/s, or 380,000 tps at 350 bytes a write. One run |
| Versions that a random page of Kestrel's tables was made from | 23 on average |
| Four minutes at 12,700 tps, store at 2 to 5 s, retention 60 s | The uploader used 0.33 cores and at most 950 MB; the follower 0.2 cores and 390 MB |
| Bytes uploaded for each byte of log, in that run with its loading | 2.1, archived log included. So short a retention has nearly every stripe imaged for its age |

# A TOAST relation is rebuilt from its table's files

## The problem

A value that is out of line is in Parquet, because analysts read it. It is also in the TOAST relation's
chunks, which have stripes of their own, imaged at other times and often by other shards. Kept as compressed
pages they double the bucket for any table of large values: 8,000 rows of 8 kB of noise are 65.6 MB of
Parquet, and would be as much again.

## The options

1. **Keep the chunks.** Simple, and twice the bytes.
2. **Let the heap's image own the chunks' bytes, and find them by oid at rebuild.** A TOAST page at S needs
   values that the next heap image no longer has, so old files must be kept anyway, and nothing says which.
3. **Let the TOAST image name ranges of particular data files.** It is self-contained, and what must be kept
   is written in the manifest. Chosen.

A chunk is cut out only after it has been made from the bucket's bytes and compared. That is why the two
images need not be of one position, and why a reused oid does no harm.

## What it gives

`make bench-skeletons`, as in journal 26:

| | Pages, MB | Parquet, MB | Both skeletons, MB | Rebuilt, MB a CPU-second |
|---|---|---|---|---|
| 8 kB of noise a row | 82.3 | 65.6 | 0.047 | 420 |
| The same, written in random order | 205.0 | 196.9 | 1.7 | 164 |

## What it costs

- **Order.** A TOAST image may name only files that the cut at its position lists. That cut is retained until
  the image is published or can never be, so deletion needs no new rule. But `checkpoint --compact` takes two
  more rounds: the heaps' images enter a cut, and then the TOAST relations are imaged.
- **Chasing.** When a heap stripe is imaged again, the TOAST image still holds the old file. Each TOAST image
  records which heap images overlapped its range of oids. If those are now others it is made again, once it is
  half a retention old. Until then the values are there twice, as changes are.
- **Scattered values.** After random updates, the chunks on one page belong to rows from all over the table.
  A section of 16 MB takes from a column chunk only if it uses a 32nd of it, so that a cold page never reads
  more than about 512 MB. By that arithmetic, a table whose large values were all rewritten in random order
  is stored once up to about 512 MB, and twice beyond. We measured 205 MB, where 0.8% stayed. Addressing
  Parquet's pages instead of its column chunks would lift the limit, at thousands of requests for a section;
  it was not built.
- Row groups with such values end at 4 MB and not 16, for the same reason.

## What went wrong

At first, `checkpoint --compact` left three of four tables with their values twice until it was run again. The
cut that the heaps' images enter can have the position of the cut before it, and a shard that does not publish cuts
went by the head that it had last seen. It now reads the head first. The test had hidden this, because it
compacts until the bucket is small, and it still does: a background image may rightly be left for one more round.
By hand, on two shards, one compaction now leaves 12.5 MB of Parquet and no skeleton above 100 kB for 27 MB of chunks.

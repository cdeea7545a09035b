# A decimal for a numeric with no precision

**The problem.** `CREATE TABLE AS SELECT sum(amount)` makes a `numeric` with no precision, and so does nearly every mart. It was a
string in Iceberg ([18](18-what-other-engines-see.md)), so DuckDB's `max(total)` was 900.00 beside 12000.00 ([W50](bugs/W50-sums-and-padded-text.md)).
Three things stand in the way of a decimal. Iceberg gives a field one scale, for ever. PostgreSQL keeps a display scale for each value,
which pages and the analytic endpoint need. And images are written by other processes than cuts are, many at a time.

## Which scale

| Option | For | Against |
|---|---|---|
| Always `decimal(38, 18)` or `(38, 20)` | No state, and nothing is ever written anew | With 18, every quotient below 1 overflows: PostgreSQL gives those 20 digits. With 20, `1e18` does. The product of two such columns has a scale of 36 or more, and overflows in the engine from 100 on |
| Each file its own | Nothing is written anew | The specification allows no change of scale, so a reader that trusts it would be off by powers of ten |
| **The table's own, from its values** | `12000.00` is `12000.00`, and all that fits 38 digits fits | A value that needs another scale has the table written anew |

The first two were judged by reasoning, and not built. The rewrites are bounded: a scale that replaces another is a multiple of 4, so a growing
scale changes ten times at most, and mostly while the table is small.

A job takes the scale from its first batch of rows. If later rows need another, it begins again before it has published anything, so
a table by itself never shows `c__partial` for a value that fits. Partitions are written by separate jobs, so they can end with different scales.
The cut then has the parent without that column, and the next cut, three seconds later, writes the odd ones anew. A checkpoint waits for it.
Refusing the parent meanwhile was the first plan: it would have lost the table's uuid, and all the other columns.

The choice is one pure function of the scales in use and the digits seen (`scales.rs`), and gives the same scale again once all have it. That is
why tables settle. A number that no decimal holds is left out of the digits, or one NaN would have fixed the scale for good.

## The display scale

It is a hidden integer field between the value and its overflow field, as is a `char(n)`'s padding. For an array it is a list.
The overflow field could have held it, and nothing in a chunk's format would have changed, but that field is shown to readers, and
they are told that it is null wherever the value is not. Keeping the text as well would have stored each value twice.

A file's index and each column chunk in a skeleton now say which form they have. An older record has none, which means plain. So older
files and skeletons are read by the code that reads plain columns today, and nothing is converted in order to be read.

## What was nearly missed

An image enters a table if the table's rows were read at or before the image's position. On an idle cluster a table is written anew *at* that position, so
an image with the old scale would have entered, and made the table outdated again, for ever. Now an image must have its table's forms, and
one that is older than the table's last rewrite does not count as the stripe's image.

## For the next engineer

- Digits are counted by file, deleted rows too. After `1e30` has been deleted, `1e-20` overflows until that file is compacted.
- A rewrite holds a table back for as long as it takes. At terabytes it should go stripe by stripe, through images, with the column pending meanwhile.
- Manifests have no bounds for these decimals or for `char(n)`. Parquet's footers have.

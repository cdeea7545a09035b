# No value is trusted to read back

## The problem

Some values pass through their text on the way to an analyst. Composites and ranges are held as text in memory. Intervals, `timetz`
and unconstrained numerics are strings in Parquet, and what a Parquet type cannot hold is text in an overflow column. We read all
that text back with the parser for clients' literals. But PostgreSQL stores and prints values that its own input refuses or misreads:

- `'12:00+00'::timetz AT TIME ZONE interval '100 hours'` has the offset `+100`, which reads as `+01:00`. The value changed.
- `'294276-12-31 23:59:59.9'` in a `timestamp(0)` is rounded into the year 294277. Its file could not be merged, and cuts stopped.

A third defect was of another kind. A trigger's `OLD` is the table's tuple as it is, so it can lack a column that was added later
with a default. We read that field as NULL.

All three were found from outside.

## How they got past us

Our values were literals, or were generated within the documented range of each type. A literal has been through the input
function, so it reads back by construction. The test had the same assumption as the code. Page images were safe all along,
because skeletons compare every byte; nothing else did.

## Options

| | |
|---|---|
| Widen the parser's ranges | Mends the samples only |
| Store PostgreSQL's bytes for all these types | Other engines could no longer read intervals, ranges or long numerics |
| **Read each value back as it is written, and keep its bytes if it differs** | Costs a parse for each such value |

We chose the last, in both places. A column that changes form on its way to Parquet is changed back and compared bit for bit. A
value that differs goes to the overflow column as text if that is seen to read back, and else as its bytes on disk. A part of a
composite or range is parsed again when it is printed, and is packed in hexadecimal if it differs. Our own texts have a parser of
their own with no limits, so the two known values stay readable text for other engines. Nothing relies on that parser being right.

A row type now carries its table's missing values. A change to them, as by `VACUUM FULL`, resets the tables that store it.

## The test

`exactness/drawn` takes its functions and casts from `pg_proc` and `pg_cast`, calls them on earlier results, applies every kind of
modifier, and mutates bytes for binary input. What comes out is nested in arrays, domains, composites, ranges and a trigger's
`OLD`, and compared with the row store in the tail, in merged files, after `ALTER TYPE`, in images and in rebuilt pages. It takes
30 s. Against the old code it stops at the rounded timestamp, though no literal of it is in the test.

It found one more at once: `''::"char"::bpchar` is a text with a zero byte. PostgreSQL prints it up to that byte, `octet_length` counts
it, and we printed it. We cannot know which of PostgreSQL's functions stop there, so a query that reads such a value now fails.

Reading the code found another. A function's column definition list is believed, so
`SELECT * FROM unnest(ARRAY[ROW(1.5)]) AS (x numeric(5,2))` stores `1.5`, and we gave `1.50`. A decimal column has no place for
other bytes, so that table is now unreadable until the row goes. That is an honest error, but a wider one than we would like.

## What it costs

Journal 68 has the figures, for this and the workers together. Every text column of a Parquet file has an overflow field now.
Inside a composite, a NaN's sign and payload are still lost; only the binary format could show them.

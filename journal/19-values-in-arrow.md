# Every value exact in Arrow, and the common ones native

## The problem

Rows cross from pages to Parquet to the query engine as Arrow columns. Arrow's obvious types lose values:
its decimals have no NaN and one scale for a column, its timestamps count from 1970 and so end 30 years before
PostgreSQL's, its lists have no bounds, and its intervals count nanoseconds in 64 bits. A general form such as
text loses nothing, but then no comparison is Arrow's own and no scan can prune.

## The choices

These were reasoned, not measured against each other.

| Type | Chosen | Rejected |
|---|---|---|
| `numeric(p, s)` to 38 digits | `Decimal128`, with NaN as the greatest `i128`. That is where PostgreSQL sorts it, so Arrow's comparisons, `min` and `max` are right as they stand | A second column for NaN: every operator would have to carry two |
| Other numerics | Bytes: a tag, the scale and the units, inline in Arrow's view up to 64 bits | Bytes that sort correctly: they would still have to tell 1.0 from 1.00 and call them equal |
| Dates and timestamps | Integers exactly as on disk, from 2000 | Arrow's timestamps: the year 294276 overflows them |
| Enums | The label's oid | The label: a rename would make every cached row wrong |
| Arrays | Packed bytes | Arrow's lists in a struct with the bounds: nested types in every join and sort |

An expression stays in `Decimal128` while its operands' types prove that it fits 38 digits, and then needs no
overflow checks. `CASE WHEN ... THEN amount ELSE 0 END` leaves it, because PostgreSQL prints `0`, not `0.00`.

## The cost

The lake shifts every date and timestamp by 30 years, in both directions. Sums of decimals cannot use DataFusion's
accumulator, which would add the NaN. Arrays are unpacked for every operation.

## A wrong guess to avoid

Rust and PostgreSQL both print the shortest digits that read back as the same float, but not the same ones. Rust
accepts digits exactly halfway to the next float and PostgreSQL does not: `1e23` against `9.999999999999999e+22`.

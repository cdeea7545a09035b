# 357: A scan decodes into codes, and does slow things once for each value

**The problem.** A scan that no total serves took 23 to 77 ns a row from Parquet, and such scans size the cluster. The goal is 12.

**The roofline.** A plain C loop that unpacks, filters and sums `audit`'s columns takes 3.7 to 6.6 ns. Reading them from memory takes 0.7 to 1.9.

**Wrong guess.** That Parquet's decoder, or Zstandard, was the cost. In a profile of `sum(amount)`, unpacking was 6%. Most was changing forms: levels as 16-bit numbers, values widened to 128 bits,
cast, searched for their least and greatest, narrowed to codes, and widened again. Texts were looked up in their dictionary, and then hashed to make one.

## What was built

| Change | Where |
|---|---|
| Pages go straight to codes, by the row group's bounds or the chunk's own dictionary. The library still finds and decompresses pages, and reads every other chunk | `lake/src/data_file/codes.rs`, `pages.rs` |
| Few groups are numbered in one pass for each key, and a narrow integer key in one pass in all | `sql/src/repeats.rs`, `totals/groups.rs` |
| A function of texts is computed once for each text of a batch | `lower/scalar.rs` |
| A kernel of numbers fills a vector, not a builder. A batch's decimals are summed in 64 bits. `date_trunc` is computed once for each day | `functions/` |
| `@>` walks the text, and builds no tree. A regular expression skips searches whose outcome is known. A quotient becomes a float by one division, not by printing | `functions/`, `types` |

## What it gains

CPU ns of the query node for each row in range, without kept totals, on ten cores whose other threads were busy. Release builds without LTO, and DuckDB 1.5.5 with four threads. Kestrel's 8 million bookings,
and 2 million visits with texts and `jsonb`. Old and new took turns three times from Parquet and once from memory, each a median of three. Every answer was the primary's. The changes were built together, so each one's gain shows only by the queries that it alone serves.

| | From Parquet, before | After | DuckDB | From memory, before | After |
|---|--:|--:|--:|--:|--:|
| `sum` and `max` of a decimal: the decoder, and narrow sums | 17 to 20 | 9 | 9 | 9 | 5 |
| A filter on two integers: the decoder alone | 19 to 22 | 12 | 14 | 3 | 3 |
| `revenue_by_week` | 68 to 71 | 33 to 36 | 480 | 42 | 22 |
| `audit`'s sums | 42 to 47 | 31 to 32 | 66 | 21 | 22 |
| `cancellations_by_segment` | 59 to 63 | 58 to 60 | 167 | 47 | 44 |
| Three aggregates by two keys | 62 to 72 | 47 to 48 | 66 | 28 | 23 |
| Four aggregates by a text | 78 to 88 | 59 to 63 | 57 | 31 | 28 |

One run each, from Parquet:

| | Before | After | DuckDB |
|---|--:|--:|--:|
| `tags @> '{"cold": true}'` | 2,120 | 378 | 429 |
| `->>`, twice | 856 | 578 | 851 |
| `ILIKE`, and `lower` with `LIKE`, of 1,200 texts | 121, 112 | 64, 65 | 13, 9 |
| Thirty sums of `n + k` | 192 | 84 | 11 |
| `(price / kg)::float8` | 462 | 307 | 54 |
| `corr` and `stddev` of decimals | 203 | 251 | 64 |
| Most of a million groups, and `count(DISTINCT)` by group | 246, 195 | 263, 203 | 217, 173 |
| The commonest of two million URLs | 946 | 1,047 | 396 |
| `LIKE`, `~` and `split_part` of those URLs | 152, 298, 306 | 168, 320, 314 | 177, 382, 325 |

The change to regular expressions came after these runs, and is not measured. Before it, `regexp_replace` with a group took 2,600 ns, and DuckDB 490.

**The goal is met only without groups.** What is left is spread thin: a pass for each aggregate over 8-byte group numbers, values widened for Arrow, and for many groups a table in each thread,
which 8 million rows do not pay off. Reaching 12 takes codes that stay codes up to the aggregate.

**Not built: PL/pgSQL.** A function with an `IF` still sends the query to the row store. Its text is not in the catalog that query nodes get, and adding it would count against each owner's
share of the catalog, which databases that fit today might then exceed.

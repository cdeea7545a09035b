# The Iceberg catalog after c434a36a, tested at b2da6e14

## 1. W: DuckDB 1.4.4 and 1.5.0 find no null in an added column or an array

`duckdb_finds_no_null_without_a_count.sh`. Another sample of W712's kind, with no stand-in. 1.4.4 does the same at 6473b158.

| Of 100 rows | PostgreSQL, 1.5.5 | 1.4.4 | 1.5.0 in `@now` |
|---|---|---|---|
| `deleted_at IS NULL`, after `ADD COLUMN` | 99 | **0** | **0** |
| `tags IS NULL`, an `int[]` | 60 | **0** | **0** |
| `tags IS NOT NULL` | 40 | **0** | 40 |

It showed in every run, on two sets of data, with the bucket's files and the node's. 1.5.3 and 2.0.0 are right, and so is 1.5.2 for `IS NULL`.

**Promise.** docs/iceberg.md: "an engine gets PostgreSQL's rows or an error". It lists 1.4.4 as tested, and 1.5.0 as served.

**Cause, inferred from which columns fail.** These releases take a missing count of nulls for none, and skip the file. `lake/src/iceberg/manifests.rs:148` gives no count for a column
that is newer than the file, and line 151 none for a list. `c__overflow` has no count either, and was not tried on them.

**To try.** Give each field a count, which for a missing column is the file's rows, and write manifests anew after `ADD COLUMN`. Or refuse such tables to releases before 1.5.2.

## 2. S: S722 remains if the commit follows the UPDATE at once

`role_reads_rows_taken_back_just_before_the_commit.sh`. A transaction loads 100,000 rows, blanks 1,000 private values and commits. The files that a role with only `SELECT` gets
have 370 to 1,000 of them: 6 of 6 transactions. With 3 s before the commit there are none: 2 of 2. With no pause at all, and a `DELETE` too, 8,603 of 20,000 showed,
and the manifest's bounds had one. The next cut ended it. The fix's own test sleeps for 1 s before it commits.

**Promise.** `fresh/rewriting.rs`: "Rows that no position had are never written".

**Cause, by reading.** `olap/query/src/snapshot.rs:216` appends the foreseen rows, and `Part::born_in` (`tail/part.rs:84`) fixes `committed` then. What the transaction took back since it was last
foreseen comes after that, as `News::Committed` (line 226), and only masks `live`.

**To try.** When a step ends a row of a part whose `born_in` is that same step, clear it in `committed` too.

## 3. B, a regression: an untested DuckDB cannot multiply two numerics

`untested_duckdb_cannot_multiply_two_numerics.sh`. `sum(price * pieces)` of 24.50 and 5, with no declared precision, fails with "Overflow in multiplication of DECIMAL(18)".
Of the 21 pairs of `everyday_sums_are_exact_in_duckdb.sh`, 1.4.3 fails 18, and **none at 6473b158**. 1.5.0 and 1.5.2 fail 18 too. By the code, so will 1.5.6 and 2.0.1 in `@now`, where they are sent.

**Promise.** docs/iceberg.md says that these releases are served, and that a product of *four* fails. The changelog does not name this cost.

**Cause.** `lake/src/rest/client.rs`, `Client::schema`: `stand_in.is_some() &&` withholds `decimals::fitted`, and with it `DUCKDB_DIGITS_MIN`. The stored decimal(18, 8) gives a product of decimal(18, 16).

**To try.** Tell every DuckDB of at least 20 digits, which is a legal widening. But see 4.

## 4. B: DuckDB 1.5.3 to 1.5.5 fail a filtered join on a numeric with no precision

`duckdb_cannot_join_on_a_numeric.sh`. `item a JOIN item b USING (code) WHERE b.id IN (5, 12, 150)` gives "Can't convert TableFilterType (BLOOM_FILTER) from global to local indexes", every time.
1.5.5 does so at 6473b158 too. 1.4.4 and 2.0.0 answer, and so do 1.5.0 and 1.5.2, which are told the stored type. It is an error, and no wrong answer, but no document names it.

**Likely cause.** `lake/src/rest/decimals.rs` names another type than the files have, and DuckDB cannot push that filter through the cast.

**To try.** Store the type that DuckDB is told, which would mend 3 too.

## 5. B: B775 remains in DuckDB 1.5

`duckdb_transaction_fails_beside_an_update.sh`. 2.0.0 passes both cases. 1.5.3 and 1.5.5 show them.

- An open transaction gets 409 `begin-again` after an `UPDATE` rounds a quotient that no cut has yet, or a `DELETE` removes a wide value. Nothing overflows at either position, so this is not the documented case.
  `made::timed` wants the later outline, which the earlier rows do not fit.
- After a first `infinity`, `NaN` or nested array, the transaction can load the table, but its read of that column fails, though its position has no such value.

**Promise.** P270: "With no fault they may get no error", and the manual's table of `begin-again`.

**To try.** Make the outline the union over the session's bound spans. That can mend only the first.

## What held

- 242 filters, bounds and orderings over 18 columns, with widened and added ones and deletes, in each of 1.4.4, 1.5.0, 1.5.3 and 2.0.0, and 50 filters in pyiceberg 0.10.0: no wrong answer but those of 1.
- About 80 queries on stand-ins, in four releases and two warehouses: an error or the right rows. Only `row IS NOT NULL` differed, in 2.0.0, which seems to be DuckDB's own rule.
- Time travel to the past failed in all four.
- 19 kinds of DDL and write inside a transaction, in 1.5.3, 1.5.5 and 2.0.0, with prepared statements and a client in Tokyo's zone: no wrong answer.
- An upgrade from 6473b158, and then writes and cuts on partitions and heirs: 620 of 620 reads were right, with unique row ids, by pyiceberg 0.10.0 and DuckDB 2.0.0, as role and token, in all three warehouses. `verify` agreed.
- Ten other shapes of S722, with a savepoint, a cut, a rewrite or `CLUSTER` inside, leaked nothing.
- A polled `@now` expired between 8 and 12 s.

## Leads

- In 1.4.3, 1.4.4 and 1.5.0, `price > 9.989999999999` gives an INTERNAL error that invalidates DuckDB's database. It does at 6473b158 too, and may be DuckDB's alone.
- pyiceberg's `inspect.entries()` raises a TypeError on a table with deletes, at both commits.
- After `DROP COLUMN`, a role is refused in the default warehouse until the next cut, 23 s here, with words that blame its grants. That is so at both commits.
- Not tried: Spark with the new sequence numbers and row ids, faults, TLS, and several query nodes.

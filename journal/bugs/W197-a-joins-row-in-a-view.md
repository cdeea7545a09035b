# W197: in a view, a join's whole row loses its columns' names

**Found by** independent testing of the analysts' SQL.

**How it showed.** On 18, a view with `jsonb_agg(j)` over `(parcel JOIN port USING (code)) j` gave analysts the keys `f1`, `f2` and `f3`. For the alias of `USING` it was so on 15 too. 2422e60 has it as well.

**Cause.** PostgreSQL stores such a row as a row expression with `colnames`. `row` in `crates/pg/pgformat/src/view/expression.rs` wrote it as `ROW(...)`, without them.

**Fix.** A row with no named type is written only if its fields are `f1`, `f2` and so on. Any other counts as a whole row, which the engine never took in a view, and the row store answers.

**Stored cuts** hold a view as the SQL that was written for it. The format stays 13, which no release has had yet, and an earlier format's catalog is read anew after an upgrade. A query at a position in an earlier release's cut was not tried.

**Test.** `tests/bugs/clientele/view_forgets_the_names_of_a_joins_row.sh`, on 15 and 18, which fails at 2fa8cb02.

# B198: exists over a joined union

**Found by** independent testing of the fix of W116, which brought it.

**How it showed.** `EXISTS` with a `LIMIT` over a joined union is refused in an analyst's `UPDATE` or `DELETE`.

**Cause, by reading.** `bind/query.rs` takes the order to matter there.

**Fix.** The query of an `EXISTS` passes on no order unless it has an `ORDER BY`. But any other refusal in an `UPDATE` or `DELETE` would have done the same harm, so those now fall back like an `INSERT`:
the row store gets the numbered rows, and gives the numbers and the new values, which the engine converts.

**Test.** `tests/bugs/again/exists_with_limit_over_a_joined_union_is_refused.sh`, which fails at d792f16. `analytic temporary::the_row_store_gives_the_rows_of_a_change_that_the_engine_cannot` has the fallback.

**Checked independently.** A literal takes the place of the row store's value, to get its column's type. That was wrong for a key of `ROLLUP`, and is no longer done there (`queries/insert_puts_a_literal_into_a_rollups_total`).

# B198: exists over a joined union

**Found by** independent testing of the fix of W116, which brought it.

**How it showed.** `EXISTS` with a `LIMIT` over a joined union is refused in an analyst's `UPDATE` or `DELETE`.

**Cause, by reading.** `bind/query.rs` takes the order to matter there.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/exists_with_limit_over_a_joined_union_is_refused.sh`, expected to fail.

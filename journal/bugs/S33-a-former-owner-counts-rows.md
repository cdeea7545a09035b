# S33: a former owner counts a table's past rows

**Found by** independent testing of rights in the past, at d792f16. It was seen once.

**How it shows.** A former owner with no grant counts a table's rows in the past, once any column has been dropped.

**Cause, by reading.** What is dropped is open to its owner (`olap/query/src/rights.rs`), and one open column suffices for a count.

**Fix.** The special case is gone. While a table exists, any use of it takes a present grant, and a dropped column takes having owned it besides. Denying only `count(*)` would have left `count(dropped)`.

**Test.** `tests/bugs/analysts/former_owner_counts_rows.sh`, which fails at 1669b5b.

# B272: from 15 into 18, `import` fails on a built-in function's cost or `LEAKPROOF`, if 18 defines it otherwise

**Found by** independent testing of the import's fixes.

**What happens.** `LIMITS.md` says that those are left behind. It takes one of about 22 functions, such as `date_trunc` with a zone, `jsonb_strip_nulls` or `pg_logical_emit_message`. The advice to give it its first definition again cannot help, by reading, since the row stays renewed.

**Cause.** `may_be_as_made` needs a grant, so `changed` (`builtins.rs:52`) compares a row that `ALTER FUNCTION` renewed with the other major version's.

**Fix.** From another major version, a function in `internal`, or with `LEAKPROOF` or an unusual cost, is taken as that version has it, unless it has a `SET` or is `SECURITY DEFINER`. The catalog does not say what renewed a row, so a changed volatility of such a function passes too, which is part of L83. One in SQL can still be named for `PARALLEL`, or a cost of 1 or 100.

**Test.** `tests/bugs/import/builtins_cost_is_refused_from_an_earlier_major.sh`, which fails on cba823a5. 2422e60 does not show it.

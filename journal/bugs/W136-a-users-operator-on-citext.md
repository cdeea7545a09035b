# W136: a user's operator on citext was taken for the extension's

Found by independent testing with wrapped oids, though it needs none.

A migration installed `citext` and made its own `=` for it. Analysts got the extension's comparison: 3 rows for the primary's 4.
All that had the type's owner, and an oid within 200 of the type's, counted as the extension's. The binder then went by the name.

**Fix.** `catalog/citext.rs` lists what query nodes know of the extension, and all else is a user's.
A function must also be compiled, lie in the type's schema, and have a listed name and signature. An operator must call the listed function of its name. A cast must join a listed pair of types.
Membership in `pg_depend` was not used: it is one more large catalog to read, and it survives `CREATE OR REPLACE`.

**Cost.** A few lookups when a catalog is read. The row store answers for users' operators.

**Objects that a superuser replaces in place.** A function must also be strict and run the C symbol of its own name, a cast must have its method and context, and an aggregate must be written by the transaction that made the type.

**Tests.** `tests/bugs/history/own_operator_on_citext_is_passed_over.sh`, which fails at 2422e60, and `analytic fallback::what_users_add_for_citext_is_not_taken_for_the_extensions`.

**Checked independently.** The rule at first asked for the language C, and so lost the patterns, which are internal functions (`queries/engine_refuses_like_on_citext`).

**Operator classes and aggregates.** Going by the writing transaction failed beside any grant. Now `pg_aggregate`, `pg_opclass` and `pg_amproc` are read. `min` and `max` must have the extension's own step,
and `citext_cmp` counts as the extension's only while the default classes are whole. Without it, the engine refuses every plan that has the type. Giving the columns another kind was not chosen, since stored tables would have changed.
`tests/bugs/analysts/altered_citext_is_sorted_as_usual.sh` has four such changes, and each fails at 1669b5b.

# W202: a partial index loses rows if its predicate reaches `to_tsvector` through a user's operator or an `internal` alias

**Found by** independent testing of the import's fixes.

**What happens.** The index was written under French. The import succeeds, and a query under French that finds the row at the source finds none in the copy. A direct call is named (W186).

**Cause.** `takes_configuration` and `has_search` (`indexes/texts.rs:38`, `:40`) need `to_tsvector(` or `@@` in a function's text, and `reached` (`:26`) follows no operator. So the other languages are not tried.

**Open.** No fix was tried: it was found too late for one to be tested against sound sources. `reached` would have to follow operators, and know a function in `internal` by its symbol.

**Test.** `tests/bugs/import/predicate_searches_by_an_operator_or_alias.sh`, which fails on cba823a5. 2422e60 shows it too.

# W202: a partial index loses rows if its predicate reaches `to_tsvector` through a user's operator or an `internal` alias

**Found by** independent testing of the import's fixes.

**What happens.** The index was written under French. The import succeeds, and a query under French that finds the row at the source finds none in the copy. A direct call is named (W186).

**Cause.** `takes_configuration` and `has_search` (`indexes/texts.rs:38`, `:40`) need `to_tsvector(` or `@@` in a function's text, and `reached` (`:26`) follows no operator. So the other languages are not tried.

**Fix.** No text decides it any more. The index is computed once under a configuration that does not exist, and all languages are tried unless nothing asked for that. It costs one more reading of the table.

| Option | Why not |
|---|---|
| Follow operators and `internal` symbols in the texts | One more special case |
| A configuration without a parser, which fails when it is used | Misses `get_current_ts_config`, and a function that catches the error. So the configuration is deleted, and lookups of its name are counted |

**Test.** `tests/bugs/import/predicate_searches_by_an_operator_or_alias.sh`, which fails on cba823a5. 2422e60 shows it too.

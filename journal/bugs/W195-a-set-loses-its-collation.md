# W195: a set-returning function loses its arguments' collation

**Found by** independent testing of the analysts' SQL.

**How it showed.** The rows of a user's function in `FROM` were sorted, compared and grouped under the database's collation, though its argument had another. So were those of `regexp_matches`, and an `array_agg` of arrays. 2422e60 has it too.

**Cause.** There were two.
- `bind/sql_function.rs` gave each column of such a function its type's collation. PostgreSQL does so only if there are several: an only column has the arguments'.
- The engine holds a set, and what an aggregate has gathered, as an array. For `text[]` that is an array of arrays, and `plan/collation.rs` looked only one level deep for text, so the collation stopped there.

**Fix.** An only column gets the arguments' collation, and a type is collatable if its innermost element is.
Reading the first showed the opposite mistake: a default's collation counted as an argument's, though PostgreSQL chooses the call's collation before it adds the defaults. A call that uses such a default now goes to the row store.

**Test.** `tests/bugs/clientele/set_in_from_loses_its_collation.sh`, which fails at 2fa8cb02.

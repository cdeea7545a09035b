# S43: the past misses an operator on a new composite

**Found by** independent testing of the fix of S40.

**How it showed.** A view's function has `$1 || ROW(1)`. A later composite type and an operator on it hide the value today. At an earlier position the view showed it.

**Cause.** `check_no_new_rival` (`crates/olap/query/src/tables/rivals.rs`) took only an untyped literal to fit a new type. A record fits any composite, with no cast.

**Fix.** A new type that has a composite in it counts as one that values of then may fit. The body is not searched for a `ROW`, since a record has many spellings.

**Test.** `tests/bugs/clientele/past_misses_an_operator_of_a_new_composite.sh`, which fails at 2fa8cb02.

# W47: a parameter in a window took its type from there

**How it showed.** In mending [W45](W45-rows-that-postgresql-cannot-type.md). `rank() OVER (ORDER BY k / $1) ... WHERE price > $1` divided as integers, and so ranked otherwise than PostgreSQL, where `$1` is `numeric`.

**Cause.** A parameter gets its type from the first use that converts it. We read a window with its call, and PostgreSQL after all clauses.

**Fix.** 26a6727. A statement is read once in PostgreSQL's order for its parameters' types, and if it has a window, again with them.

**Test.** That statement in `corners.sql`, and the pairs of `parameters.txt`.

**Cost.** The second binding when a statement is described, which was not timed. The fix caused [C40](C40-inherited-windows-are-read-again.md), and the rare errors that W45's file lists.

**Checked independently**, with W45.

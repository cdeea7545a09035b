# W55: a pooled function's variable changed its type

**Found** by independent review, which held fourteen conversations on stock PostgreSQL, on stock after an overflow of the queue of invalidations, and in the pool.

**How it showed.** A function declares `x float8`. The session runs it, and then puts a schema with a domain `float8` before `pg_catalog`. Stock keeps the compiled function, and answers 19.49.
The pool compiled it again in another backend, and answered 19.

**Cause.** Only a variable whose type is not built in kept its session in its backend.

**Fix.** A variable whose type or collation has a user's namesake keeps it too. A namesake can also be made later, when the session has left the backend that compiled the function.
So the session's record of each function says whether it had a user's type, in a byte that was padding. If a new compilation disagrees, the call fails with 0A000 and says why.

**Not built.** Compiling again under a path of `pg_catalog` alone would give the first meaning, and no error. But PL/pgSQL calls its plugin only once the variables are set up.

**Cost.** Two lookups in the catalog cache for each variable, when a function is compiled. A database with a table called `date` or `text` keeps sessions that declare such a variable.

**Test.** `gateway/moving`: `a_variable_keeps_its_built_in_type_when_a_namesake_comes_first`, which fails on the older build.

## W34 is closed with it

In twelve of the review's conversations, the pool gave exactly what stock gives after an invalidation, which another database's temporary tables can cause at any time. No client can rely on the
other answer. So the promise is now "an answer that its own backend could give". `tests/bugs/gateway/pooled_answers_against_an_invalidated_stock.sh` holds thirteen conversations to that.
It takes over the two cases of `pooled_session_makes_plans_anew.sh` that demanded stock's quiet answer. That script was first deleted whole, and an independent check had its other cases put back. The fourteenth differs only in an error's context, after its function's schema is renamed.

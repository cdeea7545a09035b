# C40: nested windows that inherit took exponential time to describe

**How it showed.** In checking [W45](W45-rows-that-postgresql-cannot-type.md), whose fix caused it. `(SELECT rank() OVER (w) WINDOW w AS (ORDER BY ...))`, nested 15 deep, took 1 s to prepare, and had taken 0.03 s.
A like statement 25 deep ran until `statement_timeout` ended it.

**Cause.** The reading that finds parameters' types read a window's keys again for each window that inherits them.

**Fix.** It reads only what each window has of its own, as PostgreSQL does. An inherited `ORDER BY` is still read again for a `RANGE` or `GROUPS` frame, which needs its type.
Nesting those still doubles the time at each level, as nesting two calls of one window always did.

**Test.** `analytic/statements`: `a_window_is_not_read_again_for_each_that_inherits_it`.

**Cost.** None measured.

**Checked independently**, with [W48](W48-window-that-no-call-uses.md). The fix was read, and ten new prepared statements with parameters in inherited windows and in `ROWS`, `RANGE` and `GROUPS` frames had PostgreSQL's rows or error. The times were not measured again.

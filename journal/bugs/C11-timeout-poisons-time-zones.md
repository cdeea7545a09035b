# C11: a timed-out statement broke time zones on a query node

**How it showed.** Every use of a named zone failed, for everybody, until a restart.

**Cause.** Stopped work unwound from an allocation under the lock of the library's cache.

**Fix.** That call runs to its end, inside `quota::foreign`. So does the first use of ICU, and the other statics of `sql`, `types` and
`locale` are made at the start or in the same way. Those inside DataFusion were not looked at.

**Test.** `analytic/hostile`: `a_timeout_amid_time_zones_leaves_them_to_others`.

**Cost.** None.

**Checked independently.** 117 statements with time zones, ICU keys and regular expressions, under timeouts of 1 to 39 ms, ended in an answer or
57014, and a new session could use all three afterwards.

# B882: long computations hold up a short statement

**Found by** an audit of the tests. `admission::long_computations_keep_nobody_out` passed while its `SELECT 1` waited 83 s, since it allows 120.

**Cause.** Turns are first come, first served. A statement that computes gives its turn back once it is overdue, which takes 2 s when others are overdue already. So each one ahead costs 2 s, divided by the turns.

**Open.** No fix was tried. The growing patience is what keeps a slow primary from being sent ever more, so a shorter one needs the benchmarks of overload.

**Test.** `gateway/long_computations_hold_up_a_short_statement`, with eight computations and a bound of 3 s.

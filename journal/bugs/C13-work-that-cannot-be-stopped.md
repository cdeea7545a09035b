# C13: a short statement, or a long parameter, hung a query node

**How it showed.** A JSON path of 2^60 steps, `regexp_replace` and an ICU sort key ran on after their timeouts, and held every thread.
Binary numerics held the sessions' threads.

**Cause.** Loops without a checkpoint, on a fixed set of threads; and parameters were decoded on the session's own.

**Fix.** Those loops, and `#>`, have checkpoints. A text with more than about 14,000 combining marks in a row is not given to ICU.
Parameters of more than 256 bytes are decoded apart. For the loops that nobody has found: a lane whose threads take up no task for 3 s
moves to fresh ones, up to eight sets. Such a loop still keeps its core and its turn until it ends.

**Test.** `analytic/hostile`: three lines of `hostile.txt`, and `a_long_parameter_holds_no_sessions_thread`. The move to
fresh threads is not enough: see C20.

**Cost.** One more change of threads for each query, and for each long Bind; not measured.

**Checked independently.** 1,500 random binary numerics, with digits beyond their scale, were read as PostgreSQL reads them. So were long array
parameters, one of them malformed, and 50,000 phrases of decomposed Vietnamese were compared under ICU as there.

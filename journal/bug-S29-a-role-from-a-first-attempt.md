# S29: a role from a first attempt

**Found by** independent testing of the fix of S22, which missed it.

**How it showed.** A role that the source dropped during a first attempt to move can log in after the second's `cutover`.

**Cause, by reading.** `follow/rights` applies only what changed since the present attempt began.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/cutover_brings_back_a_role_from_a_first_attempt.sh`, expected to fail.

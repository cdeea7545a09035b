# C62: a second cutover drops a role in use

**Found by** independent testing of the fix of S22, which brought it.

**How it showed.** A second database's `cutover` drops a role that the first lives on, or fails on it, if the source dropped it meanwhile.

**Cause, by reading.** `follow/rights` applies every change of any role of the source's server.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/cutover_shuts_out_a_database_that_has_moved.sh` and `tests/bugs/again/cutover_fails_on_a_role_of_a_database_that_has_moved.sh`, expected to fail.

# B200: a check of a domain is not spared

**Found by** independent testing of the fix of B166, which missed it.

**How it showed.** A cast to a domain fails on a row that a condition spares.

**Cause, by reading.** `session/rows.rs` does not doubt 23514.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/condition_does_not_protect_a_domains_check.sh`, expected to fail.

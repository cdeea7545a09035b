# B200: a check of a domain is not spared

**Found by** independent testing of the fix of B166, which missed it.

**How it showed.** A cast to a domain fails on a row that a condition spares.

**Cause, by reading.** `session/rows.rs` does not doubt 23514.

**Fix.** Every error that a value can cause is doubted: the classes 21, 22, 23 and 54.

**Test.** `tests/bugs/again/condition_does_not_protect_a_domains_check.sh`, which fails at d792f16.

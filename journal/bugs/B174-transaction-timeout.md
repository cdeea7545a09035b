# B174: transaction_timeout did nothing for analysts

**Found by** independent testing of the admitted wrong answers.

**Cause.** It was on the list of settings that only tune PostgreSQL.

**Fix.** It bounds both a statement and the wait for the next, and ends the session with 25P04. It works on 15 too, where it could already be set.

**Test.** `tests/bugs/answers/transaction_timeout_does_nothing.sh`, which fails at d792f16.

# B49: the parser spoke twice of an inlined function

**How it showed.** In the check of [W34](W34-a-pooled-session-still-differs.md). A pooled session that called an SQL function got a notice or a warning about its text twice.
A syntax error in the text had no context, and its position was given as one in the client's statement.

**Cause.** W34's fix parses such a text a second time, to look for `= NULL`.

**Fix.** That parsing says nothing to the client, and leaves a syntax error for PostgreSQL to find (`readings.c`).

**Test.** `gateway`: `moving::what_the_parser_says_of_an_inlined_function_is_said_once_and_in_its_context`, seen to fail without the fix.

**Cost.** None. The server's log still has such a warning twice.

**Checked independently.** Syntax errors held, also under `STRICT` and inside `EXCEPTION`. The parser's other errors, as for `float(99)` or a bad byte, still had no context and the wrong position.
They are now left to PostgreSQL too. The test has such a case, seen to fail without that, which has not been checked by another.
The two conversations that came with the fix only add to the tests: each compares the pool's messages with the primary's, and no line was changed or removed. They passed five times of five.

That last mend was checked independently. Thirty functions with errors or warnings of the parser, such as bad escapes, frames and reserved roles, and 12,000 parentheses, were called and prepared through the gateway.
Every message was the same as a stock PostgreSQL's, with its context and position.

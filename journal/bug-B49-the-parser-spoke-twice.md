# B49: the parser spoke twice of an inlined function

**How it showed.** In the check of [W34](bug-W34-a-pooled-session-still-differs.md). A pooled session that called an SQL function got a notice or a warning about its text twice.
A syntax error in the text had no context, and its position was given as one in the client's statement.

**Cause.** W34's fix parses such a text a second time, to look for `= NULL`.

**Fix.** That parsing says nothing to the client, and leaves a syntax error for PostgreSQL to find (`readings.c`).

**Test.** `gateway`: `moving::what_the_parser_says_of_an_inlined_function_is_said_once_and_in_its_context`, seen to fail without the fix. Not checked independently.

**Cost.** None. The server's log still has such a warning twice.

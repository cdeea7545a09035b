# W54: a prepared statement ran under a description that was no longer true

Found by independent review.

**How it showed.** After `numeric(6, 2)` had become `numeric(12, 4)`, a statement that was prepared before sent `12345678.9012` to a client that had been told of a scale of 2. PostgreSQL refuses with 0A000.

**Cause.** The check compared each column's name and type, but not its modifier. And Describe repeated what had been said at Parse, without looking.

**Fix.** One check compares all that a row description holds, at Bind and at Describe. A Describe that comes with its Parse, as drivers send it, skips the check and costs nothing more.

PostgreSQL also refuses when only a column's collation or domain has changed. We answer then, since the description that the client has is still true.

**Test.** `analytic/statements`: `a_prepared_statement_does_not_outlive_its_description` makes eleven changes of type under four statements, and compares Describe and Bind on both endpoints.

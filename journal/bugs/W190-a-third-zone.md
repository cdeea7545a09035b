# W190: the row store tried only one earlier zone

**Found by** independent testing of the fix of [W185](W185-a-new-label-rereads-a-literal.md), which had reopened this part of [W178](W178-a-literal-under-the-first-zone.md).

**How it showed.** A statement that only the row store runs was prepared in UTC, analysed anew in Tokyo, and run in London. It counted 21 rows, and PostgreSQL 30.

**Cause.** Its literals may be of the first analysis's zone or of the last one's. Only the first that differed from the session's was tried, and UTC reads a winter's date as London does.

**Fix.** Both are tried, and the statement is refused if either reads a literal otherwise.

**Test.** `tests/bugs/prepared/row_store_forgets_a_third_zone.sh`, which fails at 3092619.

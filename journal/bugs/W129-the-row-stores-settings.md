# W129: the row store had other settings than the session

Found by independent testing of analysts' sessions and of the admitted wrong answers.

| How it showed | Cause | Fix |
|---|---|---|
| A stored `plpgsql.variable_conflict` had the position's value. A removed setting closed the past with 55000 | The row store's login applied what was stored at the position, and the role could not set it back | The shim removes all stored custom settings, and applies those of the session's login with the server's rights (`visitors.c`). The refusal is gone |
| A search lost nearly all its rows | `gin_fuzzy_search_limit` was not known to bear on answers | The session has it, and passes it on |
| A long name, or one with a capital beyond ASCII, was null | `SET` cuts names short, and we folded more than ASCII | Such a name goes with the login, and only ASCII is folded |
| `now()` moved in a query on the catalogs, and `pg_settings` lacked the session's `work_mem` | Only other queries got the times | Every query gets them. Those on the catalogs get the planner's settings too |

Skipping the stored settings at the login would be simpler, but PostgreSQL has no hook there.

**Cost.** One more message for each query in the row store.

**What is left.** `pg_settings` shows the private server's values for settings that the session lacks.

**Test.** `analytic fallback::the_row_store_has_the_settings_and_the_time_of_the_session`, which fails at 2422e60.

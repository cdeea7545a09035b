# W130: the endpoints took settings differently

**Found by** independent testing of the admitted wrong answers.

| How it showed | Cause | Fix |
|---|---|---|
| After a reload of `DateStyle = ISO`, `01/02/2024` was February on one endpoint and January on the other | A reload takes the missing part from the old value, and a start from the default | `ALTER SYSTEM` stores that part too (`datestyle.c`). Unlike in stock PostgreSQL, it so outlasts a restart |
| An open session kept the old time zone for good | The server's settings were read only at login | A session takes their changes between transactions, where nothing overrides them |
| `SHOW` gave the usual value of a setting for which queries are refused | It read only the values in force | It gives the stored one |
| `lc_collate` existed on 18 | One list served both versions | It is left out there |

**What is left.** Between `ALTER SYSTEM` and the reload, analysts have the new value and the primary the old. A reload is not in the log, and each later login is promised the stored value.
Reloading the primary unasked was considered, and dropped: stock PostgreSQL lets an operator stage a change. `answers/endpoints_take_alter_system_at_different_times` still fails for that.

**Test.** `tests/bugs/answers/endpoints_read_a_date_differently.sh`, `tests/bugs/answers/show_gives_the_usual_value_of_a_refused_setting.sh`, `tests/bugs/answers/settings_that_18_lacks_are_shown.sh`, which fail at d792f16. `analytic settings::an_open_session_follows_alter_system_unless_it_has_its_own_value` has the open session.

# W130: the endpoints took settings differently

**Found by** independent testing of the admitted wrong answers.

| How it showed | Cause | Fix |
|---|---|---|
| After a reload of `DateStyle = ISO`, `01/02/2024` was February on one endpoint and January on the other | A reload takes the missing part from the old value, and a start from the default | `ALTER SYSTEM` stores that part too (`datestyle.c`). Unlike in stock PostgreSQL, it so outlasts a restart |
| An open session kept the old time zone for good | The server's settings were read only at login | A session takes their changes between transactions, where nothing overrides them |
| `SHOW` gave the usual value of a setting for which queries are refused | It read only the values in force | It gives the stored one |
| `lc_collate` existed on 18 | One list served both versions | It is left out there |

**Test.** `tests/bugs/answers/endpoints_read_a_date_differently.sh`, `tests/bugs/answers/show_gives_the_usual_value_of_a_refused_setting.sh`, `tests/bugs/answers/settings_that_18_lacks_are_shown.sh`, which fail at d792f16. `analytic settings::an_open_session_follows_alter_system_unless_it_has_its_own_value` has the open session.

## Between `ALTER SYSTEM` and the reload

Analysts had the new value, and the primary the old, since a reload was not in the log.

**Fix.** The shim keeps the text that the postmaster last read (`reloads.c`). While the stored file differs, its record has that text too, and analysts and the row store go by it.
`pg_reload_conf()` waits for the postmaster's reading, logs the file again, and returns once every query node has that. The unpinner logs a reload by signal, and the supervisor a start.

| Not taken | Why not |
|---|---|
| Reloading the primary unasked | Stock PostgreSQL lets an operator stage a change |
| Copying the file when `pg_reload_conf()` is called | The postmaster reads it later, perhaps after the next `ALTER SYSTEM`, and a signal calls nothing |
| A second field in the ledger | A new format for every snapshot. As comments after a line with a version, the text is harmless to earlier releases |

**Cost.** Analysts need the reload, where the manual had said that they do not. Two tests and a script relied on that, and now reload. A reload that changes anything waits for a silent query node, as `ALTER SYSTEM` does.

**Tests.** `endpoints_take_alter_system_at_different_times.sh` and `staged_setting_reaches_analysts_before_the_primary.sh` in `tests/bugs/answers`, which fail at 1669b5b.

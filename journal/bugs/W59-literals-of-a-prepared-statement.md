# W59: a prepared statement kept its first time zone for ever

Found by independent testing.

**How it showed.** psycopg prepares a statement by itself after five runs. A pool then set another tenant's zone and search path. The next run read the new tenant's table, with `'2024-01-02'` in the old zone: 19 rows for PostgreSQL's 33.

**Cause.** An earlier fix had frozen the zone at Parse, because PostgreSQL does. But PostgreSQL reads the literals again whenever it analyses the statement again.

| Option | Outcome |
|---|---|
| Always read them anew | An answer that PostgreSQL could give, but not the one that it usually does |
| Read them anew when PostgreSQL would | Right for a new search path and for DDL. We cannot see an `ANALYZE`, so an old reading would outlive any that PostgreSQL keeps |
| Refuse whenever a literal has changed its meaning | Always safe, but the pool above gets errors where PostgreSQL answers |
| **Anew when PostgreSQL surely would, the old reading if there is no table to analyse, and otherwise refuse** | Chosen: `sql/src/prepared.rs` |

A statement whose literals mean the same under both settings is never refused.

**Left.** `'now'` and `'today'` are read at each run. PostgreSQL freezes them until the next analysis. Freezing them for good would be staler than PostgreSQL ever is, and refusing would fail each such statement at its sixth run.

**Test.** `analytic/settings`: `a_change_of_settings_gives_postgresqls_answer_or_a_refusal`.

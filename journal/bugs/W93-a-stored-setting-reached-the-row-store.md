# W93: a setting stored after the login reached the row store

Found by independent testing. Each query that [the row store answers](../205-the-row-store-answers-what-the-engine-refuses.md) logs in anew, and then gets the session's settings.
So after `ALTER ROLE u SET app.tenant = 1`, an older session's query had that setting there, and a policy showed it 200 rows where PostgreSQL shows none. `RESET` likewise meant the newly stored value.

PostgreSQL cannot take such a setting away again. So the query is refused, with 55000 and the setting's name, until the session sets it or connects again. A setting that was reset is given the session's own value.
Queries on the system catalogs alone are not refused, since they read no user's table and run no user's function.

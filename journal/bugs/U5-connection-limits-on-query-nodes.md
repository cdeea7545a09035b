# U5: query nodes did not apply connection limits

**How it showed.** With `CONNECTION LIMIT 50`, a role opened 60 sessions on the analytic endpoint.

**Cause.** The nodes' catalog did not have the limits.

**Fix.** It has those of roles and of databases. A login beyond either fails with 53300, once its password has been checked. Superusers are not limited.
Each query node counts its own sessions, as a standby of PostgreSQL does.

**Test.** `analytic/access`: `connection_limits_count_a_nodes_sessions_and_spare_superusers`, which fails at 8ccbaf1.

**Cost.** Two fields in format 4 of the lake's records and in version 5 of the feed. An older cut is read without them.

**Checked independently.** Of 30 logins at once under a limit of 5, five got in. Under a limit of 1, none of 100 logins in a row was refused, and a cancel got through.

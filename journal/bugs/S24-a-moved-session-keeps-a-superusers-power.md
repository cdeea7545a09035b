# S24: a moved session kept a superuser's power after `NOSUPERUSER`

**Found by** independent testing of the gateway.

**How it showed.** An ordinary role's session got a new backend while the role was a superuser. After `NOSUPERUSER` it could still `SET SESSION AUTHORIZATION`, on 15.

**Cause.** 15 goes by what the role was when the backend logged in, which was later than the session's login.

**Fix.** A session carries whether its login was an ordinary role's, and the backend's flag is lowered while it is there (`tenants.c`). That takes the last byte of the cipher's name in its origin,
which was always zero and which the gateway does not read, so old and new builds still share sessions. Ending the session instead would have cut a role's pooled sessions at each `ALTER ROLE ... SUPERUSER`.

**A session that logged in to an earlier release** has no such byte. But the gateway has always kept the login's identity, which says the same, and now sets the byte by that.
So it holds once the primary and the gateway are both upgraded.

**Tests.** `tests/bugs/clients/moved_session_keeps_a_withdrawn_superuser.sh`, and `tests/bugs/upgrades/earlier_releases_session_gains_a_superusers_power.sh`, which fails on 1669b5b.

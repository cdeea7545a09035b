# B222: a template that is in use, and `is_superuser` in a restart

**Found by** independent testing of sessions through planned stops.

**How it shows.** `CREATE DATABASE … TEMPLATE` misses the template's sessions that have no backend. [B159's fix](B159-a-database-in-use-is-dropped.md) left that alone, since a copy harms no idle session.
And `SHOW is_superuser` changes in a `restart`, for a session whose role was made a superuser after its login. PostgreSQL sets it at the backend's login, which was later than the session's.

**Fix.** `CREATE DATABASE` asks the gateways for the template's sessions, as `DROP DATABASE` does. A session carries whether its login was a superuser's, in a byte of its origin that was always zero.

**Cost.** A round trip to each gateway for each `CREATE DATABASE`, or a second if none is up.

**Test.** `tests/bugs/gateway/moved_session_forgets_its_past.sh`, which fails on 1669b5b.

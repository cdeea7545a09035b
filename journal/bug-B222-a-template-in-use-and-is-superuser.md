# B222: a template that is in use, and `is_superuser` in a restart

**Found by** independent testing of sessions through planned stops.

**How it shows.** `CREATE DATABASE … TEMPLATE` misses the template's sessions that have no backend. [B159's fix](bug-B159-a-database-in-use-is-dropped.md) left that alone, since a copy harms no idle session.
And `SHOW is_superuser` changes in a `restart`, for a session whose role was made a superuser after its login. The cause of that was not traced.

**Open.** No fix was tried, and it has no script.

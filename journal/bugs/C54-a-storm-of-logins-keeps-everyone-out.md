# C54: a storm of logins kept everyone out

**Found by** independent testing of the known issues, where it was B151.

**How it showed.** 4,000 clients logged in at once to a primary on one core. Nobody got in for over 20 s.

**Cause.** The gateway sent 256 logins to the postmaster, and ended each after 5 s to make room for the next. The postmaster still had to start a backend for every one that had been ended, so it never caught up.

**Fix.** At most 32 logins wait for PostgreSQL's first answer, and the rest wait in the gateway, where they cost the primary nothing. One that has waited 4 s no longer counts, so dead connections hold nobody up for long.
In the script, under a load of 130 from other work, all 4,000 were in after 58 s. 625 connections were closed once in the first 15 s, and tried again.

**Cost.** If a primary that claims to be well takes no connections, a crowd of logins gets its errors later, within the minute.

**Test.** `tests/bugs/admitted/storm_of_logins_keeps_everyone_out.sh`.

# B16: many small lockers got a bystander ended

**How it showed.** One role's sessions, with 250 locks each, filled the lock table. A `pg_dump` was ended for it, and with more of them nobody could log in.

**Cause.** The watcher blamed the one largest session, and none with up to 256 locks.

**Fix.** It blames a role. It adds up the locks of each role's sessions that have more than `max_locks_per_transaction`, and ends the largest of the
role with the most, as many at once as bring the table back to its size. Sessions within that share cannot fill the table.

**Test.** `operating/trouble`: `a_role_that_spreads_its_locks_over_sessions_loses_those`, which failed before.

**Cost.** An honest role whose many sessions overfill the table now loses some of them. Whoever has many roles can still spread the blame.

**Checked independently.** The fix harmed an application with one role: its 80 sessions of 70 locks each were blamed for another role's one session of 4,500, and
lost sessions. Now only what a session has beyond its share counts. The test is `an_applications_many_sessions_are_not_blamed_for_one_that_takes_the_rest`, which failed before.
That mend was checked independently, by reading and by running the tests of the lock table again. Nothing was found.

**Many roles.** With 32 roles of 220 locks each, a bystander with 1,000 is ended. Nothing in the server tells one person's 32 roles from 32 people, and for those, ending the largest holder is the intended rule.
Ending the newest lockers instead would let a hog that came first have all later sessions ended. `tests/bugs/admitted/many_roles_spread_the_blame_for_locks.sh` is expected to fail.

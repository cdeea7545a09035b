# U7: a login waited for ever on a dead connection

**How it showed.** The gateway's connection to the primary died without a reset in the middle of a password exchange. New connections worked, and that client got no answer.

**Cause.** Only visits were watched. The primary is asked about a backend by its cancel key, which came at the login's end.

**Fix.** The challenge carries the key, so a login is watched as a visit is. A dead backend is ended, and the login goes on in another ([B14](bug-B14-silent-logins-keep-clients-out.md) has how).
Three more waits have a bound. A whole login has a minute. A login that waits for a place or for PostgreSQL ends when its client leaves. And a session that is owed a reply ends with 08006
if the primary cannot be asked and has answered no new connection for a minute, where it used to wait for TCP.

**Test.** `gateway`: `silence::a_login_whose_connection_dies_is_answered`, seen to fail on 8ccbaf1. The script passes. The last bound has only the unit test
`silence::tests::a_wait_for_a_primary_that_is_out_of_reach_has_an_end`, and the other two have none.

**Cost.** The pooling protocol is now version 6. A login that waits for a lock for over a minute gets 53300.

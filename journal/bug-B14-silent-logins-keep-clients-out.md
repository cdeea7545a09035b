# B14: silent logins kept clients out of the gateway

**How it showed.** Beside 4,000 connections that named a user and then said nothing, four of nine honest logins had failed after 45 s.

**Cause.** The gateway shows PostgreSQL 256 logins at a time, and a silent one stays for 5 s. All who waited competed for a place at random, and for ever.

**Fix.** The newest go first, so a client waits for one place to come free, however many came before it. Nobody waits for longer than a minute, so a trickle cannot fill the gateway's sessions.

**What is left.** A flood that goes on at more than 51 a second keeps out its share of clients while it lasts. A shorter stay would throw out a client that opens many connections and hashes its password for each.

**Test.** `gateway`: `security::a_login_does_not_wait_behind_all_who_have_named_a_user_and_gone_silent`, seen to fail without the fix. The script passes.

**Cost.** In a burst of more than 256 logins the order is reversed, and one that has had no place for a minute gets 53300.

**Checked independently.** 2,000 honest logins at once, a thread for each, all succeeded in 12 s on a busy machine. From a single thread, 746 of 2,000 were closed during the TLS handshake, which is before
this queue; that was not tried on a6a0212. Beside 200 silent logins a second, three of nine honest ones got in within 15 s: `security/flood_of_logins_keeps_clients_out.sh`.

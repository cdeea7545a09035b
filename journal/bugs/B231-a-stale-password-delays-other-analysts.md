# B231: one pool's old password delayed a role's analysts everywhere

**Found by** independent testing of [K19's fix](K19-passwords-are-guessed-at-full-speed.md), which brought it.

**How it showed.** Through the gateway, 200 connections that kept trying an old password delayed that role's logins from every address by up to 17 s.

**Cause.** A query node counted wrong passwords by its socket's peer, which was the gateway. That was known, and wrongly taken for a small cost.

**Fix.** The gateway names its client's address in a startup parameter, with a proof that is derived from the cluster's secret. Without the proof a guesser could name a new address each time.
Sparing whatever comes from a gateway's address would have spared all of loopback.

**Test.** `tests/bugs/leaders/stale_password_delays_analysts_at_other_addresses.sh`.

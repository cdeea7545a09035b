# U5: connection limits did not count pooled sessions

**How it showed.** A role had 60 pooled sessions and was given a limit of 50. It could log in ten more times.

**Cause.** PostgreSQL counts backends, and most pooled sessions have none.

**Fix.** After the password, a login under a limit asks every gateway how many sessions the role or the database has (`limits.c`), and adds those that no gateway counts.
Direct logins do so too. The gateways keep the count, since their sessions outlive a primary. A login through a gateway waits until some gateway has answered, and a direct one for up to 3 s.

**Test.** `gateway`: `pooling::a_connection_limit_counts_the_sessions_that_were_pooled_before_it_was_set`, seen to fail on 8ccbaf1. The script's second part lets in none more.

**Cost.** A round trip to each gateway for a login under a limit, and 3 s if one has just frozen or none is up. The sessions of a gateway that does not answer are not counted, and can then begin no more than PostgreSQL's own count allows.

**Checked independently.** With 20 pooled sessions and a limit of 36 there was room for exactly 16, also after a handover, and for 36 after the gateway was killed. Eight clients that logged in and out 400 times were never refused.
`gateway/several` has the same across two gateways. One hole was mended: each question put off the end of a frozen gateway's control connection, so while logins kept coming, each waited 3 s in turn, for as long as the gateway
was frozen. So did signals. That connection now ends 5 s after the gateway's last word: `several::one_that_is_frozen_soon_delays_nobody_and_shelters_no_user_who_is_thrown_out`. That mend was checked independently, by reading and by its test. While no majority answers, the control connection is held at the gate like any other, so a question waits 3 s then too.

**What stays open.** `tests/bugs/security/limit_omits_a_silent_gateways_sessions.sh`. The primary cannot tell a silent gateway from a dead one, whose sessions are gone. To count them it would have to refuse limited roles
for as long as any gateway is down. That was not built.

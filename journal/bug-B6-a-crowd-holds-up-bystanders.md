# B6: a crowd at a row held up bystanders for 23 s

**How it showed.** 1,000 sessions began to update one row. Sessions that only ran `SELECT 1` waited for up to 23 s.

**Cause.** Those who queue with a crowd are presumed to be of it, and then waited behind all of it, for up to eight transactions.

**Fix.** A session that was never confirmed to be of a crowd waits behind one for at most 5 s, and then goes on without a turn. One transaction that meets no crowd ends the presumption.

**What is left.** Those 5 s. Until its request has run, a bystander cannot be told from a newcomer to the crowd, and presuming nothing would give each of the crowd a backend.

**Test.** The unit test `turns::tests::a_session_that_has_never_met_a_crowd_does_not_wait_for_all_of_one`. The script passes, with a longest wait of 7.8 s on a busy machine.
`pool_collapses.sh` passed under a steady load from other work. It failed once, in a run that began on an idle machine that then became busy.

**Cost.** A new crowd that takes over 5 s to pass its row gets up to a backend for each session, once.

**Checked independently.** 800 sessions at a row of 20 ms took 750 backends. 600 at such a row with `max_connections = 350` all committed, and new logins got 53300 meanwhile, as they did on a6a0212.
On a busy machine the script passed with a longest wait of 10.0 s, which is at its limit. `gateway/crowd_delays_bystanders.sh` shows the wait that is left.

# B6: a crowd at a row held up bystanders for 23 s

**How it showed.** 1,000 sessions began to update one row. Sessions that only ran `SELECT 1` waited for up to 23 s.

**Cause.** Those who queue with a crowd are presumed to be of it, and then waited behind all of it, for up to eight transactions.

**Fix.** A session that was never confirmed to be of a crowd waits behind one for at most 5 s, and then goes on without a turn. One transaction that meets no crowd ends the presumption.

Then, while there is a crowd, a request that is unlike it goes on without a turn after 100 ms (`shape.rs`). The likeness is that of the role, of the request's first words and of the session's last
transaction. Only one request of a shape goes at a time, so one that is heading for the crowd after all costs one backend.

**What is left.** Those 5 s, for a bystander that is like the crowd in all three: `gateway/crowd_delays_bystanders_that_look_like_it.sh`. Until its next statement has run it cannot be told from a newcomer to
the crowd. Presuming nothing would be simpler, but would give each of the crowd a backend, which another promise forbids.

**Test.** The unit test `turns::tests::a_session_that_has_never_met_a_crowd_does_not_wait_for_all_of_one`. The script passes, with a longest wait of 7.8 s on a busy machine.
`pool_collapses.sh` passed under a steady load from other work. It failed once, in a run that began on an idle machine that then became busy.
For the shapes, `gateway`: `waiting::beside_a_crowd_at_a_row_a_request_gets_by_a_queue_that_it_is_unlike`, seen to fail on 8ccbaf1. `crowd_delays_bystanders.sh` passed with a longest wait of 0.4 s at a load of 180.
It failed in one earlier run, during which a direct connection to another cluster on the machine stalled for the same 36 s. `pool_collapses.sh` passed at a load of 130, with 14,206 writes a second before and 22,515 after.

**Cost.** A hash of up to 96 bytes of each of a transaction's first eight messages; unmeasured. While there is a crowd, about twice as many requests as there are turns can be at work. A new crowd that takes over 5 s to pass its row gets up to a backend for each session, once.

**Checked independently.** 800 sessions at a row of 20 ms took 750 backends. 600 at such a row with `max_connections = 350` all committed, and new logins got 53300 meanwhile, as they did on a6a0212.
On a busy machine the script passed with a longest wait of 10.0 s, which is at its limit. That was before the shapes. With them, `pool_collapses.sh` passed at a load of over 250, with 8,442 writes a second before and 8,017 after.

**The script had come to pass, and the bug had not gone.** It had the default of four turns a core. With 128, the longest wait was 0.2 to 1.5 s in three runs. With 32, as on up to eight cores, 45 of 50 bystanders waited over 3 s.
The script now sets 8 turns, and failed in three runs of three, with 29 to 50 such bystanders and a longest wait of 5.9 to 7.6 s.

**Why that stayed open for long.** Such a bystander has sent the same bytes as the crowd, and shows itself only once its `BEGIN` has been answered. An answer takes a backend, so letting all through
gives one to each of the crowd. If the gateway answered `BEGIN` itself, the transaction's `now()` would be later than that answer, which is worse than a wait.

**Mended for those who come after the burst.** Two turns go to the newest requests ([journal 345](../345-a-sleeping-backend-lends-its-turn.md#bystanders-that-look-like-a-new-crowd)). The script's longest wait is 0.7 s.
One that asks in the midst of the burst can still wait 5 s. The script judges by times, so CI has `latecomers::tests` in its place.

# U13: `pgbench -M prepared` collapses (open)

**How it showed.** With many clients on few threads and hot rows, `-M prepared` made a seventh of the rate of `-M extended`, and hundreds of sessions sat idle in a transaction.

**One cause.** pgbench prepares a statement when a session first needs it, and its thread waits for the answer. That request queued for a turn behind all others, while the thread's other sessions held their rows.

**What was done.** Each worker has one more turn, for requests that only prepare.

**Test.** `gateway`: `waiting::a_request_that_only_prepares_does_not_queue_behind_those_that_work`, seen to fail on 8ccbaf1.

**What is left.** The rate did not change. Both builds ran side by side on a machine with a load of 110 to 160, so only the ratios count:

| Transactions a second | 8ccbaf1 | With the extra turn |
|---|---|---|
| 600 clients, `-M extended` | 339 | 332 |
| 600 clients, `-M prepared` | 234 | 220 |
| 1,000 clients, `-M prepared`: the first 7 s, the next 8, and the last 8 of 39 | 29, 278, 540 | 36, 289, 483 |

So the fall is at the start, and passes. 
At that load `gateway/prepared_clients_collapse.sh` could not set its case up with either build.

**Cost.** Up to one more request at work for each worker.

**Checked independently.** The fall is not the gateway's. With 600 clients on two threads, for 20 s with the logins, on a debug build at a load of 130 to 160, one run each:

| Transactions a second | `-M extended` | `-M prepared` |
|---|---|---|
| Through the gateway | 338 | 47 |
| Straight to the primary | 470 | 39 |
| Stock PostgreSQL | 1,091 | 742 |

pgbench prepares each of a transaction's seven statements when it gets there, and its thread waits for each answer. So a thread with 300 sessions makes 2,100 round trips one after another, while nearly all sessions sit in their first
transaction, some with hot rows. Stock is through that in about 4 s. In a run of 60 s the gateway was after 14 s, and then made about 300. Presumably each trip is longer here because it waits for a majority and meets cold caches; that was not measured.
The script's `-T 20` includes the logins, so on a busy machine it measures little but that start. `shape.rs` was read for panics and for turns that leak, and none was found.

**Measured again**, on a326dd2 with 600 clients for 20 s, at a load of 80 to 120. Transactions a second, for each run:

| | `-M extended` | `-M prepared` | The first two-second readings of `-M prepared` after the logins |
|---|---|---|---|
| Through the gateway, two threads | 619 | 197, 303 | 0, 91, 177, 243 |
| Straight to the primary, two threads | 850 | 306 | 0, 0, 0, 111, 148 |
| Stock with SCRAM and TLS, two threads | 2,348 | 1,460 | 0, 346, 1,701 |
| The same with 1,000 clients | 1,589 | 1,057 | 0, 87, 747, 1,703 |
| Through the gateway, a thread for each client | 778, 693, 536, 500 | 225, 618, 990, 643, 575 | 0, 518, 867 in the third |

Stock stalls in the same way, and with a thread for each client the fall was gone in four runs of five. So it is pgbench that stalls, and not the gateway. But stock is through it sooner, and stays above the script's half.
Why a session's first statements take about twice as long here was not found, so this stays open.

**On ten cores that ran nothing else**, with 600 clients on two threads, `-M prepared` made 2,580 a second against 2,992 by `-M extended`, in single runs of a debug build. It stood still for 2 s after the logins, where stock does for about 1 s.
The pool opened 400 more backends meanwhile, for the sessions that sat in their first transaction. A request that only prepares has a turn of its own, so none queues behind those that wait for locks.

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

So the fall is at the start, and passes. A guess at the rest: while a thread prepares, its other sessions pause for over 20 ms and are parked, so each of them begins a transaction in a new backend with cold caches.
At that load `gateway/prepared_clients_collapse.sh` could not set its case up with either build.

**Cost.** Up to one more request at work for each worker.

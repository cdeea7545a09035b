# Tests that failed when replicas and early replies came in

The whole suite ran on `39202d11` beside other builds and clusters, at a load of 130 to 480 on 32 cores. Five of 1,944 tests failed.

| Test | Cause | Outcome |
|---|---|---|
| `offload::a_cancel_ends_…` | A query node had begun to ask for its client's address after the TLS handshake. A client that sends a cancel and closes at once has none by then, so the cancel was dropped. The first guess, a cancel between `Parse` and `Execute`, was not the cause, but can happen | The address is read first, and an abandoned query is cancelled until it has ended |
| `promises/a_minute_of_faults`, P39 | The check labelled DuckDB's rows with the cut's position, and DuckDB now reads the last commit | It attaches `postgres@cut`. **It does not read fresh snapshots yet** |
| `early::sessions_that_share_a_backend…` | A new test, and wrong: its two sessions did not share a backend | Replaced |
| `pageserver/updated_table_falls_…` | At a load of 400, its set-up waited over 30 s for a table | Unchanged |
| `admission::a_hot_row_does_not_grow_the_pool` | 121 backends, where 100 are allowed. See below | Mended later: [journal 496](496-a-cold-burst-at-one-row.md) |

One more failed outside that run, at a load of 535: in `early::an_early_reply_waits_for_a_majority_s_roll_call`, the term ended while two safekeepers were paused.

## The hot row

It is no regression. With ten copies at once on a loaded machine, `9a38e50d` failed 6 times of 10, and `39202d11` 3 times.

| Guess | What showed |
|---|---|
| A holder that waits 25 ms for a core has all its waiters parked | Wrong. With 200 ms of patience for a queue that had moved, 5 of 10 failed, as without |
| Sessions go on without a turn after 5 s behind a crowd | Not seen in the one trace |
| The pool grows before the crowd is known | In that trace, by pgbench, the logins left 66 backends. The first 0.7 s of work made them 96, and there they stayed |

So the queue that moves does not grow the pool. Its first burst does, while backends are cold and visits become overdue, on top of what the logins left. Counting no time against a visit while its backend starts is the next thing to try.

## The next run

On `7c714e8e`, at a load of 70 to 150, the hot row failed again, with 119 backends, while one build ran beside it. So did two others.

| Test | Cause | Outcome |
|---|---|---|
| `replicas/query_that_heeds_no_cancel`, on 18 | The replay waited for a pin, for which PostgreSQL marks no backend ([journal 420](420-a-slow-query-on-a-replica.md)) | Mended, with a case that failed before |
| `chaos::seed_112` | A leader whose round trips had been slow for 9 s gave way 1.5 s *after* they were well again, since a stretch counts for 2.5 s more. That ended the session of the last check | It no longer gives way for round trips after half a second with no slow one. The other kinds of slowness come in bursts, and are as before |

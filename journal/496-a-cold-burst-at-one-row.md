# A cold burst at one row no longer fills the pool

## The problem

`a_hot_row_does_not_grow_the_pool` sends 200 sessions to one row through 16 turns, and allows 100 backends. It failed three full runs in a row, with 119 to 125.
[Journal 437](437-tests-that-failed-beside-replicas-and-early-replies.md) had guessed at overdue visits. That was wrong too.

A line for each turn that was given up, with its reason, showed this in the first 250 ms:

| Time | What happened |
|---|---|
| 0 to 50 ms | 64 visits **lent** their turns. All were cold, and wanted the same few pages of the catalogs. One read each page, and the others slept until it had |
| Until 250 ms | The row's first holder was still filling its caches, beside 80 others that did the same. Its waiters were **parked** after 25 ms, and each let one more in |
| Afterwards | The crowd was known, and the pool stayed as it was |

So lending ([journal 345](345-a-sleeping-backend-lends-its-turn.md)) had made the same mistake for a page that it had first made for a lock: the room filled with waiters for one thing.

## The options

Eight or ten copies of the unchanged test ran at once.

| | Load | Backends | Over 100 |
|---|--:|---|--:|
| Before | 34 | 97 to 132, median 119 | 9 of 10 |
| A backend that waits for another's read does not lend | 31 | 65 to 98, median 84 | 0 of 8 |
| And every waiter for a row is parked 8 ms later for each other waiter, up to 200 ms | 127 | 64 to 81, median 70 | 0 of 30 |
| **The same, but only in a transaction's first wait for a row** | 185 | 63 to 94, median 70 | 0 of 30 |

The third has the most slack, but costs bystanders. `crowd_delays_bystanders_that_look_like_it` has a queue that moves every 20 to 30 ms, and allows them 3 s. Their longest waits, in seconds:

| | Before | Every wait | The first wait |
|---|--:|--:|--:|
| Two clusters on ten cores of their own | 1.6 · 4.0 · 1.0 | 0.6 · 2.7 · 2.4 | Not run |
| At a load of 150 to 170 | 5.5 · 5.3 | 17.6 · 10.3 · 4.3 | 5.0 · 5.1 · 10.1 |

The likely reason: those who queue are presumed to be of the crowd only as turns come free, 128 at a time, and parking is what frees them. **On a starved machine that script fails with all three**, so B6 stays listed.

Not built: taking a lent turn back when its backend joins a queue, and noting a crowd as its members are parked. Each needs a new frame from the backend.

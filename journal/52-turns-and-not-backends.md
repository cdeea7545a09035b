# The pool bounds turns, not backends

The rule for giving up a turn has been replaced: see [journal 84](84-admission-by-what-backends-wait-for.md).

## The problem

A pool of fixed size deadlocks: its backends all wait for a lock whose holder is a session that needs one more
statement, or an administrator cannot get in to end them. A pool that grows whenever someone waits is no pool.

## Options

| | What is wrong with it |
|---|---|
| A fixed size, and a reserve after some seconds | The stall is only moved, and lasts seconds |
| Ask the primary which backends wait for locks | A poll, on the path that must work when the primary is in trouble. It misses `pg_sleep`, dblink and cold pages |
| **A visit gives up its turn after 100 ms, or after waiting 20 ms for its client** | A primary so overloaded that short transactions take 100 ms is sent more of them |

The last needs to know nothing about why a backend is slow. Its cost is bounded by what there would be without a pool.

## How many turns

`tidemark up --pool-size N`, then `tidemark bench --bookings 300000 --analysts 0 --rate 0 --time 8s`: 2,000 connections,
closed loop, three alternating rounds. **The machine was busy with other work, at a load average of 115 to 147 on 32
cores, and this was the development build.** CPU is in microseconds for each write, with its share of the lookups.

| Turns | Primary's CPU | Gateway's CPU | Writes a second | Backends opened beyond the 2,000 logins |
|---|---|---|---|---|
| 32 | 298 · 410 · 404 | 65 · 69 · 72 | 3,936 · 3,442 · 3,214 | 16 · 6 · 7 |
| 64 | 405 · 418 · 380 | 70 · 73 · 69 | 4,675 · 4,183 · 4,262 | 19 · 94 · 18 |
| **128** | 396 · 435 · 447 | 67 · 71 · 75 | 5,899 · 5,890 · 5,605 | 80 · 136 · 216 |
| 256 | 446 · 406 · 449 | 73 · 67 · 69 | 6,745 · 8,587 · 8,136 | 370 · 247 · 276 |
| No pool (`--own-backends 2100`) | 470 · 557 · 501 | 61 · 63 · 62 | 8,337 · 11,434 · 11,221 | |
| No pool, 128 connections | 310 · 428 · 307 | 61 · 63 · 60 | 3,950 · 4,350 · 4,988 | |

The rates say nothing about the pool: on a full machine more processes win more of it from the other work, which is
why no pool at all is fastest here. What can be read is that pooling adds about 8 µs to the gateway, that a write costs the
primary about a sixth less than with 2,000 backends, and that the pool did not run away though p99 was near a second. One earlier
run at a load of 103 took 283 µs and 63 µs, which at 40,000 a second would be 11 cores and 2.5.

So these runs do not choose the size. It is four turns a core because 128 direct connections have made over 50,000
on 32 idle cores, and 128 turns are enough for 48,000 transactions a second that hold a turn for up to 2.6 ms.

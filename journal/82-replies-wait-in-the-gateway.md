# A reply waits in the gateway, and not in its backend

## The problem

Of 128 backends, about 70 sat at the gate or waited for a core after it. Each was put to sleep and woken once for every reply, and the
pool had to be large enough to cover the round trip to the safekeepers. A long result was worse: under load, each 8 kB of it waited
for a round trip of its own.

## Where to wait

Both ways are in `89e1b15`, behind a switch. Closed loop, 2,000 connections, 3 million bookings, three rounds of 3 to 5 s on a separate 32-core VM
with a steal of 0.1% or less. Thousands of transactions a second, with the same number of turns, which a waiting backend may want more of:

| Acknowledgements late by | | In the backend | **In the gateway** |
|---|---|--:|--:|
| 0 ms | Kestrel's mix | 39.8 · 38.9 · 36.5 | 54.2 · 54.3 · 53.3 |
| | Stepwise bookings | 20.1 · 20.4 · 19.0 | 25.8 · 24.4 · 25.6 |
| | Point reads | 243 · 234 · 226 | 237 · 246 · 260 |
| 1 ms | Kestrel's mix | 27.4 · 27.6 · 26.7 | 55.9 · 52.7 · 52.7 |
| | Stepwise bookings | 16.1 · 16.7 · 16.7 | 24.3 · 24.4 · 24.2 |
| 2 ms | Kestrel's mix | 20.8 · 20.5 · 20.3 | 54.3 · 53.7 · 48.9 |
| | Stepwise bookings | 13.5 · 13.1 · 13.2 | 22.9 · 19.5 · 20.0 |

The rate no longer depends on the round trip. The cost is at low load: 16 clients made 7,500 to 8,400 a second, against 8,500 to 9,100 at `868c3b5` in other
runs on that VM, and 4,000 to 4,100 against 4,500 with 1 ms. The reply has one more thread to pass, and the limit on groups below may add to it. The two were not told apart.

## How to mark a reply

| Option | Against |
|---|---|
| A message of ours before each ReadyForQuery | PostgreSQL's writes end anywhere, also inside a row. Long results, COPY and notices would still wait in the backend, and there would be two rules |
| **A frame around every write** | One more copy of at most 8 kB, and the shim must replace `SSL_write` too |

With frames the gateway needs no idea of what the bytes mean, and what nobody thought of is held like the rest.

## How the gateway hears of commits

| Option | Against |
|---|---|
| On later replies | The last reply before a lull would wait for ever |
| From a process of PostgreSQL's, like the control connection | One more wake-up, and it needs a free connection just when there may be none |
| From the status that the gateway polls | 25 ms late, and safety would rest on monitoring |
| **A stream from the supervisor's commit thread, asked for by epoch and term** | One more write for each group and gateway |

Positions on later replies were left out altogether, so that there is one source to argue about.

## Groups

Once backends no longer wait, nothing paces the commit thread, which sent an append for every three commits. It now has at most three
groups under way, and sends another regardless after half a millisecond, so that a long round trip is not made longer. **That limit has not earned its place yet.** In closed loop, two groups made 55.9 · 61.5 · 57.0
thousand a second, three 52.2 · 54.0 · 47.7, and no limit 51.5 · 55.4 · 53.2. But at 24,000 a second a reply was held for 2.3 ms on average with two, against 1.9 with
three (single runs, which differed in one more switch). Three was chosen for the p99, before no limit had been measured.

## What an independent check found

No lost commit in 1,574 faults with every session pooled, and both planted bugs were caught: releasing early, and releasing by
another term's position. By reading and by tests it found three faults in the first version:

- **The stream named its term but not its epoch.** Terms begin again after a restore, so a gateway that was frozen across one could have
  released a reply by another history's position. We had thought of restores, and had wrongly assumed that no gateway outlives one.
- If the stream could not be opened while the status answered, commits hung for ever. The gate now shuts after 7 s.
- With the majority lost, sessions that queued for a turn got their error after 12 s, where 10 are promised.

## The third option, not built

Reads could see only commits that are on a majority, and never wait. That would spare a point read its wait, and one of the four
waits of Kestrel's stepwise booking. Its INSERT and UPDATE would wait still, since a constraint or a row count can show a commit.
It has not been built, so it has no numbers.

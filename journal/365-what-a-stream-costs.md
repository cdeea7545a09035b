# What a stream costs, and how far it lags

`scripts/bench-stream`, on 15, with everything on ten reserved cores of a busy machine and a store that takes 2 to 5 s.
Kestrel's writes came from inside the server (`bench/kestrel/in_server.sql`), since ten cores cannot also run the clients of 40,000 a second. Each run was offered that rate for 20 s. No longer run was made.

## Cost of a write

| | `replica` | `logical`, no reader | With `pg_recvlogical` |
|---|---|---|---|
| Bytes of log | 348, 354 | 370 to 395 | 377 to 398 |
| Backends, µs | 67, 73 | 52 to 67 | 51 to 68 |
| Walsender, µs | | | 6.4, 6.5, 7.5 |
| Gateway, µs | 1.7, 2.2 | 1.0 to 2.1 | 1.6, 1.9, 2.4 |

The backends' differences are noise. A backlog was read at 48,000, 76,000 and 89,000 writes a second.

## Lag

From a marker's insert, so with its commit, to the consumer's output. These are all the runs.

| | Writes a second that got done | p50, ms | p99 | Most |
|---|---|---|---|---|
| Each message sent by itself | 40,000 | 27 | 161 | 285 |
| | 40,000 | 110 | 620 | 646 |
| Messages gathered | 40,000 | 25 | 44 | 112 |
| | 33,000 | 272 | 1,039 | 1,096 |
| | 25,000 | 722 | 2,624 | 2,642 |

The last two ran beside a full CI, and the cluster fell behind its writes. So it did in the runs between them, which had no reader (31,000 a second).
The walsender then used a fifth of a core, and under 300 bytes were unsent at the end. That points to commits that waited, but the markers' commits were not timed apart.

With the real job (`tidemark bench`, 10,000 writes a second offered, 500 connections, 75 analysts, three runs of 20 s), the lag's p99 was 49 to 59 ms, and the most 107.
The walsender took 10 µs a write. The writers missed their p99 of 25 ms on these ten cores, with the stream and without.

## Gathering messages

PostgreSQL sends each change by itself. Runs of the walsender alone, in µs a write, without reserved cores:

| | |
|---|---|
| Each by itself | 9.8, 11.4, 10.8 |
| **Gathered** | 5.4, 5.4, 5.6 |
| Also reading the consumer's socket once in 64 times | 5.2, 5.1, 4.5. Dropped: little gain, and it reaches into every session's reads |

In the full runs it took the walsender from 13 or 15 µs to 7, and the gateway from 7 or 11 to 2.

A wrong guess: the first version of gathering landed and did nothing, since `putmessage_noblock` calls `putmessage`, which undid it. Only `strace` showed that.

## Snapshot files

A decoder writes one at each record of running transactions, and PostgreSQL keeps all since the oldest slot. By arithmetic, one idle slot beside a busy one would leave 32,000 files before its limit.
An idle slot needs two: those at its restart position and its candidate. It makes the others again when it is read. So the shim removes the rest.

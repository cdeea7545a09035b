# The gateway answered a BEGIN itself, and that was undone

## The problem

A booking in five requests cost four times as much CPU as a write in one. Its `BEGIN` waited for a turn, the core and a backend, woke that backend, and was told what it is always told.
In a bare relay before stock PostgreSQL, sending it with the next request saved 9% of a write's CPU.

## The options

| | |
|---|---|
| Read the SQL in the gateway | A prepared `BEGIN` shows only its name, and the gateway would need a parser that agrees with each version's |
| **Learn it from the backend's answer** | Chosen. It costs two ordinary transactions for each session, and again after it has prepared or set something |
| Answer always | An idle machine gains little, and its views would be late for nothing. So only while a request would wait |
| Drop the backend's reply in the gateway | The next statement is already on its way. If the `BEGIN` failed, that would commit by itself. So the shim runs it as a part of moving in, where a failure ends the backend |
| Send only the age of the `BEGIN` | `now()` would be late by the time on the way, and could come after a reading of the clock that the client made later. The two processes share `CLOCK_MONOTONIC`, so that is sent too |

[The patch](301-answered-begin.patch) has the code, the argument and the tests.

## What it gained

It is not measured well. In a debug build on undivided cores, under a load of 180 on 32, 120 pgbench clients ran transactions of four requests. A comment that changes kept the `BEGIN` from being learned in every other run.

| µs a transaction, in turn | | | |
|---|--:|--:|--:|
| The backend answers | 632 | 499 | 520 |
| The gateway does | 511 | 469 | 524 |

A fourth pair was lost, because its logins outlasted the window. Kestrel's job was not measured with it.

## What it costs

Until its first statement has a backend, such a session is `idle` in `pg_stat_activity`, and its timeouts for a transaction do not run.

## Why it was undone

That cost was a wrong answer (W293, checked independently). Incremental copies take the oldest `xact_start` in `pg_stat_activity` as the time before which no row can still come.
An answered `BEGIN` was in no view while it queued, yet its `now()` was that of the answer. Such a copy silently missed 314 of 11,262 rows, and none at e56d42f9.

Not backdating `now()` would mend that, but `now()` could then come after a reading of the clock that the client made after its `BEGIN`. With no gain that could be told from noise, it was taken out.
A next attempt must show the waiting transaction in the view, or keep the order with the client's clock in another way. `gateway/answered_begin_hides_an_older_now` is its test.

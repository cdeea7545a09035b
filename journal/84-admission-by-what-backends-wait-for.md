# Admission goes by what a backend waits for

This replaces the rule of [journal 52](52-turns-and-not-backends.md), whose stated cost came true.

## The problem

A visit gave up its turn after 100 ms, whatever it was doing. With two foreign keys and one old snapshot, short transactions took that long,
so the pool sent more of them, which made them slower. It grew to 2,000 backends and the rate stayed at an eighth. Yet the same rule is what lets a
lock's holder past its waiters. Time alone cannot tell a primary that is slow from a session that is blocked.

## Options

| | What is wrong with it |
|---|---|
| Ask the primary about each long visit | A poll, on the path that must work when the primary is in trouble |
| A limit that follows latency or throughput | A change in the mix looks like overload, and it takes seconds to probe |
| Let no transaction begin while many wait for locks | Seventeen sessions at one slow row would hold up everyone else |
| **The backend says when it is parked, and when it was in a crowd** | The shim replaces two more calls, `epoll_wait` and `sem_wait` |

All of PostgreSQL's waits for users' locks, timers and other servers go through `epoll_wait`, so no list of them is needed. A wait that nobody thought of
falls under the rule for overdue visits, which needs no knowledge: patience grows with the square of their number, and a short
transaction's time only in proportion to it.

## What it took

`make bench-overload ARGS="parents hot-row tpcc --connections 16,64,2000 --closed-only"`, single runs of 4 to 10 s. Each is the rate with 2,000
connections, and in brackets its share of the best at any count.

| Step | Hot parents, with savepoints | One hot row | TPC-C's shape |
|---|--:|--:|--:|
| Parked and overdue | 673 (22%) | 582 (6%) | 351 (80%) |
| And 8 turns for crowds, with every session pooled | 1,829 (62%) | 9,068 (87%) | |
| And the first 32 sessions take turns too; a run of crowded visits is held against the next | 1,958 (96%) | 8,996 (82%) | 273 (68%) |
| And in a crowd, a long wait for a row parks only after 200 ms | | | 319 (86%) |

[docs/benchmarks.md](runs-of-the-benchmarks.md#overload) has the final figures.

## Wrong guesses

- **That a pool which does not grow cannot collapse.** A hundred turns suit 32 cores, and are ruinous for one row: each commit wakes every waiter, and their
  snapshots keep the row's versions from being pruned. Hot parents fell to 16% with only 64 connections, in PostgreSQL 15's small cache of multixacts.
- **That the first 32 sessions could be left out.** They alone were enough for that. They now use the same protocol as the rest, which also removed a kind of connection.
- That every waiter wakes when a lock changes hands. That is so for a row, but one for an advisory lock sleeps until its own turn. It looked parked, and the
  pool grew to a backend for each session. The shim now looks at the head of the lock's queue. An independent check found this, and that a
  client which pauses after a Flush counted as working.
- That being taken for one of a crowd costs little. A second check showed that a bystander could queue behind the whole crowd a thousand times over, and
  that a role which is refused new backends held its turns for a minute. So the 8 turns became 7 for the whole crowd and 2 for those who have not met it twice
  running, and only sessions that already queue are presumed to be of it. Bounding the wait instead would have let a real crowd out whenever one visit was calm.
  The final figures are with these turns, and with sessions that are kept in their backends taking turns too. Neither change was measured alone.

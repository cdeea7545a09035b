# A slow safekeeper costs the others nothing, also when it wakes

## The problem

One safekeeper of three that pauses for 800 ms must not set anyone's commit latency.

The leader keeps no queue for a member. It makes the next message when that member's socket has room, from
one backlog that holds at most 32 MB beyond what is uncommitted. A member further behind fetches from a peer.
We expected that to be the whole answer. For the pause itself it was. But `make bench-log` showed the
200 ms *after* the pause to be the worst: at 40,000 commits a second the member has 13 MB to write, and on
one machine it writes them to the disk that the other two are syncing. With the files in memory there was
no such effect (p99 7.7 ms with pauses, 7.4 without).

## Options

The machine was busy (load 50 to 65) and its disk shared, and separate runs differed tenfold, so a first
comparison of whole runs showed nothing. These come from single runs in which pauses alternated between a
member with the change and one without, 12 each. They are medians of the p99 in 200 ms windows, in ms.

| Run | Catching up | Just after waking | All level |
|---|---|---|---|
| 1 | At full speed | 29 | 11 |
| 1 | At full speed, in syncs of 256 KB | 22 | 10 |
| 2 | At full speed | 16.9 | 7.5 |
| 2 | **Paced by the leader** | 11.2 | 6.6 |

Smaller syncs still keep the disk full. Pacing does not: log that is committed already is sent at three times
the rate of commits, plus 8 MB/s, with at most 512 KB in flight. While a member was paused, the same figure
was 6 to 7.

## The choice and its cost

Pacing. The member is level again after about half its pause, not at once. If commits stand still for 50 ms,
they may be waiting for that member, so pacing stops: a second failure just then costs those 50 ms, and
the rest of the catching up. Fetching from a peer, after a long absence, is not paced.

## Readers

A reader asks the safekeeper that last delivered, and after 20 ms of silence all the others too. It needs no
opinion on who is healthy, and an idle log is just three calls that wait. Subscribing to all three would have
no gap at all, for three times the traffic and checking. A record that takes longer than 20 ms to read is read
three times.

## Other figures

From `make bench-log`, on the same busy machine and disk:

| | |
|---|---|
| Commit at 40,000 and at 80,000 records a second, median | 1.6 and 1.7 ms; a reader has it 3 ms later |
| `ack_delay` of 1 ms, files in memory | adds 1.06 ms to the median |
| From a leader's death to its successor's first commit, with a lease of 1 s | 1.06 to 1.09 s |
| Catching up from a peer | 160 to 200 MB/s |
| One record of 1,000 MB | 9.6 s, with never less than 784 ms of the lease left |

## Two tests that were wrong

On two cores, the test that freezes a majority saw a commit in 6 runs of 60. Each time, the "frozen" member had
the records on its disk: `kill` returns before a process's threads have stopped, and it had acknowledged them
rightly. The tests now wait until the process has stopped. No check was changed, and 60 runs of 60 pass.

Another test hung in 3 runs of 112. It dropped its leader as soon as a majority had the last record, and then
waited for the third member to be level, which takes a leader. It now keeps the leader, with the same checks.

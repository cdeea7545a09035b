# The leader's messages are spaced evenly

## Why a transaction waited 3.4 ms, against a floor of 0.25

One commit was traced by its system calls, from the leader's doorbell to the gateway's write, on a busy machine and with one sync. The tracing itself adds some microseconds to each call.

| From | To | µs |
|---|---|--:|
| The commit thread wakes | Three appends are sent | 86 |
| The first is sent | Its safekeeper begins the sync, having read, sealed and written | 116 |
| The sync ends | The acknowledgement is sent | 55 |
| That | The gateway has been told | 64 |
| That | The worker has written the reply, by way of the gate's thread | 138 |

So the hops are about 0.4 ms in all, and no one of them is worth a redesign. The rest is arithmetic:

- A safekeeper's turn was two syncs and two changes of thread: about 0.95 ms at the peak. A message waits for half a turn, and then takes a whole one. With the hops, that is the group's 1.7 ms. [Journal 335](335-one-sync-with-a-seal.md) halves it.
- **The three groups that could be under way left in a burst.** Each acknowledgement freed some places, and at 40,000 commits a second they were taken within 0.1 ms. Later commits waited for the next acknowledgement,
  and so reached a safekeeper just after it had begun a sync. The timer that should have let them go after 0.5 ms counts whole milliseconds.
- **Rounds went one at a time**, in messages of their own.
- A transaction has about 1.5 replies that wait, so 2.2 ms for each made 3.4.

## The choice

A message follows the last after 25 µs for each one that is under way, by a timer that counts microseconds. It carries the log and any round that is wanted.
With nothing under way it leaves at once. If a message takes L to be answered, there are √(L / 25 µs) under way: six at 0.8 ms, nine at 2 ms, and 280 after a stall of a second. So one rule serves a near quorum, a far one and none.

It was first measured at 50 µs. By itself, with syncs of 0.4 ms, it takes 16 connections from 6,200 requests a second to 8,000. With one sync, it takes them from 11,800 to 13,000. Journal 335 has every run.
**On the shared disk it showed no gain, and at 12,000 a second perhaps a loss of 8% of the time held**, for syncs of the same length. With 64 connections it adds a fifth by itself, and a tenth to one sync. It costs the commit thread about 0.05 cores.

So shorter spacings were tried, on the model disk, while the test suite filled the machine. With 64 connections the cores ran out. 25 µs has about 4% over 50. 12 has 2% more, for 1.4 times the messages again.

| Spacing, µs | Requests a second, 16 connections | 64 |
|--:|---|---|
| 12 | 11,371 · 11,995 · 12,002 | 17,066 · 13,955 · 13,353 |
| 25 | 10,898 · 11,676 · 12,039 | 13,654 · 12,934 · 14,950 |
| 50 | 10,804 · 10,691 · 11,643 | 13,807 · 13,026 · 13,264 |
| 100 | 10,741 · 11,114 · 10,893 | 13,692 · 12,925 · 11,696 |

| Not built | Why |
|---|---|
| One message at a time, sent at each acknowledgement | It adds a round trip to each turn, which across zones is most of it |
| The gateway's workers read the positions themselves | It saves one hop of about 50 µs, for 17 writes where there is one |
| A second thread in the safekeeper, which writes during the flush | The three share one disk here, with one queue |
| Replies that wait only for what they saw | It is what remains: [journal 222](222-replies-still-wait-for-all-commits.md) |

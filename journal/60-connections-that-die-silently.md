# The primary is asked whether a silent backend is waiting

## The problem

When the gateway's connections to the primary died without a reset, as behind a firewall that forgets them, commits stopped for 19 s
([faults.md](runs-under-faults.md)). Every client waited for a reply that would never come, and their backends kept their locks.
The harness had found it. It was filed as an outlier because nothing was answered wrongly.

## Options

| | What is wrong with it |
|---|---|
| A time limit on a reply | A statement may take hours |
| Shorter keepalives and `TCP_USER_TIMEOUT` | A proxy on the path answers for the dead peer. The timeout also ends a healthy connection whose backend is not reading because it waits for a lock. And the backend keeps its locks |
| Heartbeats in the stream | A backend that is executing can neither read nor answer |
| **Ask on another connection whether the backend waits for its client** | The gateway must know when it is owed a reply |

If the gateway is owed a reply, no byte has moved, and the primary says four times, half a second apart, that the backend is in
`ClientRead` or `ClientWrite` or is gone, both ends wait for each other. The backend is terminated and the session ends with 08006, whose
commit is in doubt as after a failover. The cancel key tells the backend from a later one with its process id. The gateway counts only
the replies that it is sure of (a Sync during COPY is not one), so a doubtful case is left to TCP. A transaction that ends within its turn sets no timer.

The question travels on [the control connection](59-signalling-a-pooled-session.md), which is tried every second and made again if it is silent.
A new connection can die too, so after 2 s a second is opened beside it. The first version gave up the first, which would have sent a
connection that was only queueing behind a flood to the back of the queue.

## What it did

`chaos run --seed 5801 --minutes 2.5 --with "BlackHole of Gateway" --rate 1000`, old and new side by side, once each, on a shared machine at a load of up to
135. The longest time without a commit after the faults had healed, in seconds:

| Episode | 3732 | 2602 | 3908 | 538 | The longest of all |
|---|--:|--:|--:|--:|--:|
| Before (12 episodes) | 16.9 | 16.3 | 7.1 | 1.0 | 16.9 |
| After (14 episodes) | 0.5 | 1.8 | 2.7 | 0.5 | 2.7 |

Neither broke a promise. The cost is that a connection which TCP would have saved after more than about 2 s of loss now ends its session.
A login that is in the middle of its password exchange is not watched, and waits for the client's own timeout.

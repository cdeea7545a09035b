# A successor warms with many requests

## The problem

A waiting primary kept two page requests in flight, and rested half the time. Hot pages are scattered, so most requests are for one. Loopback hid that.

| A prototype, with 2 ms added to each request and a minute to warm. Single runs | 2 in flight | 64 |
|---|--:|--:|
| Pages gained a second | 380 | 2,800 |
| Held, of 183,000 | 24% | 88% |
| Backlog gone after the leader was killed | Not in 45 s | 7 s |
| The worst second's p99 | 11.3 s | 1.7 s |

It now keeps 64. It still rests, since that is when it reads the log, and the rest bounds what it takes from pageservers that are near.
In a debug build on a very busy machine it held all 23,694 pages within 20 s at 2 ms, and 91% in 20 s at 20 ms (`a_far_successor_never_gets_warm.sh`).

## The ranking

With 88% held, that successor still fetched nearly all of two small indexes that every transaction reads. Being dirty counted for five uses, so a page that was written once ranked above them.

| Being dirty counts for | |
|---|---|
| Five uses | As above |
| Nothing, or a tie-break | Counts of use fall only once the buffers are full, so the stale pages of a load would rank above leaves that are being written |
| **One and a half** | A page that was written once ranks below one that was read three times. One that is written often still ranks first |

That choice is by reasoning. Its gain was not measured, and no test holds it.

# Asking the other replica stays as it is

## The problem

A difference that has not opened after 100 ms is asked of the other replica too, and whichever replies is asked first next time. [Journal 171](171-the-backgrounds-bursts.md) suspected that this doubles the work at each cut.
A change of replica also leaves the cache of recent pages behind.

## Options

- **Patient:** only a step is asked of both after 100 ms. A cut, a bridge or a leap has 500.
- **Steady:** a replica becomes the first only by overtaking the other. Today each piece of a long stream makes its replica the first.

Three clusters ran side by side on a busy machine, twice: a development build, 4,000 writes a second for 70 s, 500,000 bookings, 300 analysts, and the store at 2 to 5 s. Each made 3,300 to 3,700 differences.

| | Asked of both | Changes of replica | Pages compared, thousands | Pageservers' cores | Freshness p99, ms |
|---|--:|--:|--:|--:|--:|
| **As it is** | 12 · 9 | 2 · 2 | 348 · 341 | 0.81 · 0.88 | 91 · 29 |
| Patient | 8 · 6 | 1 · 1 | 349 · 340 | 0.79 · 0.89 | 43 · 27 |
| Steady | 14 · 13 | 3 · 5 | 340 · 340 | 0.80 · 0.88 | 43 · 23 |

## The choice

Neither. One difference in 300 is asked twice, and neither rule saves pages or CPU. The first run's better p99 did not repeat. Patience would cost up to 400 ms more when a replica is paused.

This is a tenth of the peak's rate, so it does not clear the race of its part in [journal 220](220-the-peak-on-a-host-that-steals.md)'s overload. Each option is one line to try there:

```rust
// FeedClient::diff
let head_start = if is_step { OPENING_HEAD_START } else { OPENING_HEAD_START * 5 };
// Replicas::ask
if replica.index != leader { self.preferred.store(replica.index, Ordering::Relaxed) }
```

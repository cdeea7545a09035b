# Planted bugs

A checker that finds nothing proves nothing until it has been seen to find something. [The first time](24-the-promises-under-fire.md),
rules were removed by hand, which nobody could repeat.

| Where the bugs could live | |
|---|---|
| Behind a feature or `cfg` in the real code | They cannot rot, but readers of the gate would meet a switch that turns it off, and one wrong flag would ship it |
| A patch and a build for each | Minutes for each of thirteen |
| **Patches that are all applied to one scratch copy, each asleep until a variable names it** | One build. A patch stops applying when its line changes, as one did within the hour |

Each patch replaces whole lines and has no context, so it lands on its line or fails. The script is not part of `make test`.

## What was missed

[The results](runs-under-faults.md#does-the-checker-catch-anything) are of a second try for four of the thirteen.

| Planted | At first | Then |
|---|---|---|
| Snapshot isolation; an unchecked page | Each caught in one run of 18 s and missed in another, which on a busy machine had only 9,877 and 4,241 commits | Caught in a minute, which is now every bug's time |
| A tenth of the retention | Missed in 18 s, and in 60 | The probe read the oldest position every 2 s, and so *held* it: it prevented what it looked for. Now every read of the past is judged. That too found nothing in a minute, until compactions made the oldest position move: then 17 times |
| No veto by the pageservers | `LostCommit` was expected | The pageservers, being ahead of the new log, refused it, and the final state could not be read. The run fails, but through the probes and because the cluster did not wait. The expectation now allows either |

So the checks differ in how soon they bite. A broken gate or round shows thousands of times in seconds. Write skew, a
damaged page and an early expiry need minutes, and a short plan in CI may well pass with one of those in it.

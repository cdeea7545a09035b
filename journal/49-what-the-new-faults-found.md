# What the new faults found

The runs and their figures are in [faults.md](runs-under-faults.md). No commit was lost. Each plan named here is in
`crates/test/chaos/plans`.

## Wrong sums from a spilled tail (plan 6)

**How it showed.** In the first run of `FlippedBitsAnywhere` on a query node, 16 answers had totals that did not add
up: receipts for 8,396,346 elements where the lists had 24,163. There was also a row twice, a text that differed, and a
panic inside Arrow.

**Cause.** A tail that outgrew its memory was written to files and mapped. They had no checksum, and a mapping cannot
be checked once and then trusted, since the kernel reads it from the disk again whenever it likes. Spills are now
read in checked pieces. A damaged one fails the query with 58030, and the tail is fetched again.

**Why it was missed.** `FlippedBits` damaged every file in the node's directory, and query nodes had passed
it with tiny tails. But the spills had no names. The harness now also writes through `/proc/PID/fd` and `map_files`.

## A pageserver that one bad read stopped for good (plan 1103)

**How it showed.** `KillEverything`, overlapped by `LyingStore`. Two minutes after the store was sound again, a
pageserver was still down. It had exited with "its checksum is wrong". Plan 9 then stopped two more in its first run.

**Cause.** Requests to the bucket were retried, but the manifest's checksum was checked after the retries. The damage
was taken for the object's, though it was the read's. A supervisor that restarts would have hidden it.

**Why it was missed.** Damage in the bucket had been tested as lasting, where stopping is right, and passing faults only as errors.

## Twelve seconds on dead connections

**How it showed.** As a wrong lead. The report blamed 11.4 s without a commit on `NoSpace of Leader`, which in eight
further tries never took more than 1.4 s. The episode before it had been a `BlackHole` around the other primary. The
two in a row gave 12.1 s.

**Cause.** A primary keeps its connections to the pageservers, and gave one up after 10 s of silence. Asking the other
replica does not help when both connections have died without a reset, as when a firewall forgets them.
With 3 s, the same episode took 2.9 s (one run).

**Why it was missed.** A cut that heals delivers what it held back, and a killed peer sends a reset. No fault left a
connection dead and its peer alive. And since a waiting primary's connections are idle, the episode that does the harm
looks harmless.

## A backend that outlived its directory

**How it showed.** In the check after the last fixes, seed 710301: a backend of a deposed primary panicked, since it could not
create a file. No client saw anything wrong, for the gate was shut.

**Cause.** The leader handed over while its disk hung. Its postmaster did not end in time, so it alone was killed, and the directory
was deleted under backends that still ran. They are now ended first. The episode gave 4 panics in 6 tries before, and none in 18 after.

**Why it was missed.** A postmaster that is told to quit ends its backends within milliseconds, unless it hangs itself.

## The harness's own

A full disk makes PostgreSQL panic when it writes its log, which the harness took for a crash of its own accord. That one
message is now excused, and only in a plan that fills a disk. The client that commits abandoned prepared transactions
chose them by their age, which would never have come after a clock had jumped back.

# The load has threads of its own, and says how late it was

This mends the measurement. It makes the database no faster, and no gain is claimed for it.

## The problem

A latency counts from the transaction's scheduled start, so whatever delays the generator is blamed on the database. A trace of
`7f11d97` showed the generator's own lateness at a p99 of 10 ms at 30,000 writes a second, and of 18 ms or more at 40,000, against a limit of 25.
Its 2,000 writers shared 32 unbound threads and one poller with the analysts' clients and the checks. The report showed neither
that nor the host's steal, so a bad run could not be told from a bad machine.

## Options

| | For | Against |
|---|---|---|
| Time from the actual start | No lateness at all | It hides every stall, and is not the job |
| Subtract the lateness | Simple | A late generator sends bursts, whose cost stays in the figures |
| A schedule for each thread | No shared lock | Work could wait at one thread while another has free connections. The lock is held for nanoseconds |
| A finer timer than tokio's millisecond | 0.5 ms less in the mean | A wake-up for each transaction, at 25 to 46 µs each |
| **One thread for each eight cores, each with its own poller, bound to the first cores** | A prototype's p99 at 40,000 went from 52 · 244 ms to 34 · 90 | Four cores of 32 are the load's |

The threads are bound only from 5,000 a second, so that small runs side by side, as in the tests, do not all choose the same cores. In closed
loop they are twice as many and unbound, since there is no schedule to keep.

*Lateness* runs from when a transaction was due **and had a free connection** to its start. Waiting for a connection is the database's doing, and is left out.
Both stay in the latency.

## Loading and checking

One backend made the 20 million bookings, on one core. Now eight do, in slices of 10,000, and each row gets the id that it would have had.
The table's physical order differs from that of its ids within about 80,000 rows. The final comparisons with the row store, of which
three scan the whole table from a cold cache, now run side by side. Loading took 60 s, and the checks after a run of 201 s took about 25 s. The old load took 340 s, but on a machine that was far busier, so that is no fair comparison.

The row stores that `bench` starts for its checks, every ten seconds, keep off the writers' cores. The lateness still reaches 10 to 30 ms in about one second in six at 40,000, often just after
such a start. *Guess:* the fork stops the process's other threads. The checks should move to a process of their own.

To measure an older build, run its cluster and the new `tidemark bench`, with `--dir` or with `--oltp` and `--olap`. The latter also drives the peer.

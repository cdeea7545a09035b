# A cluster on one machine: the store, the gateway, and finding processes

All figures are from one 32-core machine that was busy with other work (load average 40 to 55), so
only large gaps mean anything. `make bench-commit` is the measurement for a quiet one.

## The local store is s3s's protocol over our own files, not s3s-fs

Safekeepers trim their log when the store says that it has it, and uploaders are fenced by its
conditional writes. A prototype had found that s3s-fs never syncs, let several writers win
`If-None-Match` in 200 of 200 races, and answers a long suffix range with HTTP 500.

| Option | For | Against |
|---|---|---|
| Wrap s3s-fs with a lock and a sync | Least code | It keeps the ETag in a second file, which a crash can separate from the object. The sync would come after the rename. A listing reads the whole prefix for each page |
| MinIO | Well tried | Not in the distribution, and objects are not plain files |
| Our own operations behind s3s | The ETag is the file's own time, inode and size, so one rename changes both | About 750 lines |

We took the third. One lock covers every write's check, rename and directory sync, which bounds the
write rate by one sync's time. That is the price of a ten-line argument (`crates/tools/store/README.md`),
and pageservers write a few large objects a second.

Half of the injected errors strike after the write has taken effect, since that is the case that
clients get wrong: the retry of their own conditional write then fails.

## The gateway relays on a few threads that share nothing

Until it pools, the gateway only costs. Kestrel's mix, 128 clients, 4 s runs, four rounds in turn;
medians, with times per transaction from the scheduler's statistics for the gateway's threads:

| | Transactions/s | On a core, µs | Waiting for a core, µs |
|---|---|---|---|
| No gateway | 22,000 | | |
| tokio's work-stealing scheduler, 32 threads | 16,300 | 64 | 247 |
| 8 threads, each with its own poller | 18,300 | 60 | 270 |
| The same 8, with their scheduling group at nice −10 | 23,600 | 68 | 110 |
| **4 threads, each with its own poller** | 22,600 | 53 | 78 |

The rates are noisy (the direct runs alone went from 13,800 to 32,500); the waits are not. The first
guess, a thread for every four cores, was wrong. Linux shares cores between sessions, and each
PostgreSQL backend is a session, so all of the gateway's threads together weigh as much as one
backend. Fewer threads each weigh more. It is now a thread for every eight cores, which needs no
privilege, and each node that `up` starts gets a session of its own for the same reason.

In another set of runs 84 to 90% of the gateway's time was in the kernel, so there is little to gain in
our own code. What can help is fewer system calls for each transaction, which pooling can bring.

The gateway asks each primary for its status every 25 ms. It could have been told, but asking needs no
protocol, finds a frozen primary by the same means, and adds 12 ms to the average failover. Sessions
are closed at once when a higher term leads, and only after 7 s if the leader has merely gone quiet,
because closing every session on a false alarm is itself an outage.

## There are no pid files

`down` must end paused processes and PostgreSQL backends whose postmaster was killed, and must never
signal a stranger. A pid file with the start time avoids strangers, but is missing if the command dies
between starting a process and writing it, and knows nothing of backends, which leave their parent's
process group. So the command reads `/proc`: a node is the process that was started with its
configuration file, and its PostgreSQL is whatever `postgres` works in its directory. That needs no
state, and works even after the cluster's directory has been deleted. The cost is Linux only.

PostgreSQL is sent SIGQUIT before SIGKILL, since a killed postmaster leaves a System V segment behind
and a machine has only 4,096.

## Creation has one commit point

A formatted safekeeper votes while knowing nothing, so formatting twice could lose a database.
`cluster.toml` is written last and before any voter starts; a directory with data but without that
file or the `creating/` mark is refused. A new cluster answers after about 2.5 s, of which one is the
lease that starting safekeepers wait out, and most of the rest is `initdb`.

The first `rows-at` left its files behind: a primary deletes old directories in the background, and the
command had exited by then. Its test found that.

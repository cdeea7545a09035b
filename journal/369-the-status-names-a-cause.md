# The status names a cause of slow commits

**Problem.** In independent testing, commits fell from 600 a second to none behind one lock, and to 122 under a slow leader, and `status` said that all was well. So it did beside a forgotten prepared
transaction and under 24 times the load that the cluster bore. No alert watched locks or the rate of commits.

## Where the figures come from

| Option | |
|---|---|
| The gateway times each request | Two readings of the clock and a shared histogram on the commit path, and it would give the symptom but no cause |
| The command asks `pg_stat_activity` | Alerts and the dashboard get nothing, and it fails just when logins do |
| The supervisor keeps a session | It needs the password, takes a snapshot and a connection, and shows in users' views |
| **Sampling what exists** | Chosen |

One thread in each node reads existing histograms and gauges ten times a second. The shim's background worker reads PostgreSQL's process array as often, with no lock but one shared partition for each step along the
chain of the longest wait. A queue's wait follows from its length and its arrivals by Little's law. The only thing added to a request is one increment, when it has to queue anyway. The sampling thread takes 0.04% of a core in each node.

## What is named

A fall in the rate is no symptom by itself, since load falls too. So each cause must bring its own evidence, a wait that is longer than usual, and the rate only says how much evidence is needed:
twice the usual while commits have halved, five times beside a steady load, and a second at any time.

"Usual" was hard. A median of the last minutes makes a young process's trouble usual within seconds. A baseline that is frozen during trouble never accepts a new workload. The lower quartile of ten minutes
names a change for three times as long as it has known better, and then accepts it.

| Fault | Named after |
|---|--:|
| An idle session behind a chain of two locks | 2.8 s |
| Two safekeepers run a tenth of the time | 5.2 s |
| A forgotten prepared transaction | 10.4 s, by design |

**Not named.** Sixty busy backends with connections of their own on one core, from the start, gave "all is well": nothing queued in a gateway, and the kernel wakes a sleeping thread ahead of busy ones.
The p99 itself is not measured, so a change that touches only one request in a hundred can be missed.

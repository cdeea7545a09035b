# The promise check of 3632babf

Seven runs of the release build, made independently, each with a new seed and `--defaults`, and each once. The whole test suite ran on the same 32 cores, so the load was 125 to 514.
In all, 1,444,991 commits were acknowledged through 210 faults and jobs. **None was lost. One read showed half a transaction, as stock PostgreSQL does. The rate of 10,000 a second was reached for ten seconds only.**

| Seed | PostgreSQL | Options and faults | Minutes | Load | Commits | Outcome |
|---|---|---|--:|--:|--:|---|
| 482101 | 15 | A crowd of 2,000, `--shortcuts --snapshots`. Kills, pauses, partitions, handovers, held replies, empty disks | 3.4 | 248 to 514 | 68,446 | Held. The crowd made only 333 a second, since most of its logins timed out. By mistake it had 22 cores |
| 482102 | 15 | Two replicas, `--stream --shortcuts --snapshots --lasting --branches` | 9.2 | 243 to 491 | 60,251 | **P243 failed twice.** It drew no branch, slow leader or full safekeepers |
| 482103 | 18 | A replica, `--stream --shortcuts --snapshots`. A branch, a loss of power, a damaged safekeeper, a vanished client, partitions | 9.8 | 243 to 491 | 38,041 | **P260 failed once, and P60 for both pageservers** |
| 482104 | 15 | A crowd of 640, `--shortcuts --snapshots`. Kills, pauses, handovers, held replies | 2.7 | 135 to 261 | 420,832 | Held. 2,503 a second, and 9,029 in the best ten seconds |
| 482105 | 15 | `--bounds --branches --snapshots`, without the long outage. Four branches | 3.9 | 139 to 199 | 86,243 | **P88 failed once in 15** |
| 482106 | 15 | A crowd of 640, `--shortcuts`. Kills | 2.0 | 125 to 183 | 742,612 | Held. 6,004 a second, and 10,235 in the best ten seconds |
| 482107 | 18 | A replica, `--stream --snapshots`. 35 empty disks, and two safekeepers replaced | 1.5 | 140 to 170 | 28,566 | Held |

The second and third try at the rate had fewer connections and milder faults than the first, which had held. The three sent 90,625 requests in batches, and the runs without a crowd none.
The counters also show 120,937 early replies, 3,565 moved totals, and 1.01 to 1.07 syncs for a group. Both consumers got all of 407,657 streamed events. All 153 calls of `status` in 482105 took under 2 s.

## The failures

**P260 (W480).** One of 9,460 reads on a replica had the rows and the version from before a schema change, but other texts for those rows. Replaying that client's random draws showed that it was a `COPY (SELECT …)`.
`COPY` takes its snapshot before its locks. So if it waits for a transaction that updates a table and drops a column, it gives the old rows without that column. The history does not say which change that one was.

| Behind `UPDATE t SET v = 2`, of the row `(1, old)`, and | Stock 15 | The primary, on 18 | A replica |
|---|---|---|---|
| `DROP c`: `COPY` | `(1)` | `(1)` | `(1)` |
| `ADD d DEFAULT 7`: `COPY` | `(1, old, 7)` | `(1, old, 7)` | 40001 |
| Either: `SELECT` | Right | Right | Right |

A replica refuses a snapshot that is older than the table's row in `pg_class`, which dropping a column leaves alone. It now looks at each column's row in `pg_attribute` too, and gives 40001. The case `dropped_column` of `summary_or_rewrite_hides_rows` failed before that. The primary does what stock PostgreSQL does.

**P60.** Both pageservers ended within seconds of each other, by a panic: the machine had run out of threads, and `feed::changed::blocks` could not start one. Other programs failed in that minute too. Both were started again, and lost nothing.
An error for that one request would do. Clients' processes also aborted three times in 482102 and 482103, so those runs have fewer reads by other engines.

**P243, at a load of 441.** After the zone's loss the writers paused for 2.5 s, where 10 are allowed. The probe failed all the same, probably since it begins only once the check has deleted the nodes' directories.
After the crash of PostgreSQL they paused for 3.05 s, where 3 are allowed: a miss. PostgreSQL took 1.5 s to start.

**P88, at a load of 149.** One of three handovers kept a new session's commit for 2.05 s, and the others 0.9 s. After the leader's death the writers paused for 1.4 to 1.6 s. A page read without one replica took at most 0.12 s.

## Again, after the last fixes

S506, W507, L508, W470, W496, B460 and W480 were mended after that build. The unchanged check was then run three more times, each once, with new seeds and `--defaults`. These runs were not made independently. **Every promise that they exercised held.**

| Seed | Build | Options and faults | Minutes | Commits |
|---|---|---|--:|--:|
| 498201 | Release, all fixes but W480, on 15 | A crowd of 640, `--shortcuts`. 20 kills, 10 pauses, 3 handovers, 6 times held replies | 2.1 | 1,549,356. The crowd made **11,011 a second** |
| 498202 | The same | `--lasting --branches`. Two slow leaders, lost zones, vanished clients and branches, and full safekeepers | 3.1 | 68,946 |
| 498203 | Debug, all fixes, on 18 | Two replicas, `--stream --snapshots --shortcuts --branches`. A new replica, a pause, a rewrite, withdrawn rights | 3.2 | 97,837 |

## Not checked

- Spares, Debezium, branches in S3, and the faults of `--harsh`, `--further`, `--reboots`, `--growth`, `--shares` and `--follow`. Of `--harsher`, only two.
- The long outage, in which `available` [failed on cc54789b](480-what-the-promise-check-did-not-meet.md).

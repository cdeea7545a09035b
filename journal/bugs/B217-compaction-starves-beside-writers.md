# B217: compaction starves beside unpaced writers

**Open.** Found by `rebuilding::all_of_postgresql_comes_back_with_its_heap_addresses`, once it no longer had an idle machine.

**How it showed.** Its first `checkpoint --compact` had not ended after 120 s, at a load of 370 on 32 cores. It had passed at a load of 100, before B160's fix made compaction write more images.
`everything_survives_eviction_and_failovers` failed in the same run: its rounds of maintenance took 45 to 102 s, and then one over 120 s. So the floor of read-ahead is not enough.
That run had ten of the bugs' scripts and several builds beside the suite.

**Cause.** Measured at loads of 80 to 190 on 32 cores, on a kernel that shares the cores among sessions first. Each backend is a session, and a whole pageserver is one too.

- *Eviction.* A fetch took 9.2 ms on average, over 258,000 of them: 2.9 ms in the pageserver, for about 0.2 ms of its CPU, and the rest between the processes. With caches of 1 MB nearly every page is a fetch,
  and a concurrent reindex waits for other sessions' transactions several times. Rounds took 51, 83, 67 and then over 120 s. Nothing stalled. At a load of about 90 the test passed, in 320 s.
- *Rebuilding.* In its first 75 s the first pageserver's threads ran for 43 s, and waited 233 s for a core. Its profile is flat. Compactions took up to 91 s.
- **The guess that the workers' niceness is the cause was wrong.** Those of that pageserver had used less than 1 s of CPU, and waited 8 s in all.

| Attempt | Side by side with the unchanged program | |
|---|---|---|
| A session of its own for the publisher, which had run 7 s and waited 71 | The rebuilding test took 142 s against 130 | Not kept |
| Two threads for each runtime, so that a session's weight is spread less | The longest round of maintenance took 60 s against 63 | Not kept |

**Left to try.** Fewer wake-ups for each fetch. A fetch waits for the log up to the last eviction of *any* page, and beside one that waits, all others change threads twice. Both are on the path of transactions, and need measuring there.

**Test.** Those two, under contention and with their old limit. These timeouts are their expected failure (`until_starved`). After one, the test stops the writers and still makes all its other checks, but has had fewer failovers or compactions.
`target/long-waits.tsv` shows when it happened. An independent check found the first form too wide: it took any activity's timeout, on an idle machine too, and a compaction could hang unseen.
It now needs a load above the cores and one of three waits, and a compaction must end afterwards. It can still hide a stall that ends with the writers, and leave no failover under load.

## An expected failure of its own

`tests/bugs/storage/compaction_starves_beside_writers.sh` makes its own starvation: it puts the nodes on one core, beside 48 writers that each have a backend. A compaction that takes 6 s there alone has not ended after 40 s.
So the bug shows in each run of the known issues, whatever the machine's load. The script has only the share of the core for a cause, and not the cost of a fetch.

`until_starved` is still in the two tests. Both reached their 120 s in the last run at a load of 370, and one has at loads of 80 to 190, which the suite itself makes. Without it they would fail the suite by chance, and skip their checks of the data.

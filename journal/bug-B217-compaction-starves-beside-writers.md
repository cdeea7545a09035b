# B217: compaction starves beside unpaced writers

**Open.** Found by `rebuilding::all_of_postgresql_comes_back_with_its_heap_addresses`, once it no longer had an idle machine.

**How it showed.** Its first `checkpoint --compact` had not ended after 120 s, at a load of 370 on 32 cores. It had passed at a load of 100, before B160's fix made compaction write more images.
`everything_survives_eviction_and_failovers` failed in the same run: its rounds of maintenance took 45 to 102 s, and then one over 120 s. So the floor of read-ahead is not enough.
That run had ten of the bugs' scripts and several builds beside the suite.

**Cause.** Not measured. By reading, the workers that make images lower their priority, and the writers beside them have no limit. B160's fix may add to it.

**Left to try.** Run a compaction that somebody waits for at normal priority, and measure what that costs commits.

**Test.** Those two, under contention and with their old limit. These timeouts are their expected failure (`until_starved`). After one, the test stops the writers and still makes all its other checks, but has had fewer failovers or compactions.
`target/long-waits.tsv` shows when it happened. An independent check found the first form too wide: it took any activity's timeout, on an idle machine too, and a compaction could hang unseen.
It now needs a load above the cores and one of three waits, and a compaction must end afterwards. It can still hide a stall that ends with the writers, and leave no failover under load.

# One queue for the tests

Since [251](251-the-scripts-join-the-queue.md) the bugs' scripts are in this queue too, and a test's places are stored.

**The problem.** `.ci/run` took 38 to 62 minutes on 32 cores. Clippy, the development build and the release build ran in a row. The tests ran eight clusters at a time,
five programs at a time in alphabetical order, and the known issues' scripts came last.

**Measured first.** A cluster's nodes leave the test's process tree, so no runner sees their CPU time. `scripts/time-test` adopts them as a subreaper. At 7f11d97, twelve at a time
beside other builds, with a load average of 80 to 200:

| | Tests | Wall, s | CPU, s |
|---|--:|--:|--:|
| All | 1,022 | 22,962 | 18,946 |
| The fault harness | 20 | 3,619 | 4,894 |
| `bucket` | 120 | 2,525 | 1,717 |
| `analytic` | 113 | 1,763 | 1,650 |

So a test keeps under one core busy, where the old limit gave it four. The roofline is the CPU: about ten minutes of 32 cores for the tests, and four for the development and release builds,
which took 83 and 52 CPU-minutes side by side.

**The design.** nextest runs every test as a process, in one queue. `scripts/test-queue` turns the recorded times into its configuration: longest first, and a quarter-core place for each quarter
of a core that the test uses, between one core and four. The places follow the machine, so two cores run one or two clusters. The test kit's own limit, eight lock files, is gone.
The linters and the release build run beside the development build, and then the known issues' scripts beside the tests. Nothing is retried.

| On 32 cores, single runs | Builds, s | Tests, s | All, s |
|---|--:|--:|--:|
| Before, by its last two runs | | | 2,297 and 3,751 |
| With the dependencies built, beside much other work; the release build and clippy did not hold the tests back | 261 | 1,008 | 1,269 |
| From a clean clone, beside a few other builds and clusters | 459 | 797 | 1,256 |

**The goal of 20 minutes was missed by a minute there.** Its 1,151 tests took 20,141 s of CPU, so their 797 s are at 79% of the roofline, and the rest must come from cheaper tests or kept dependencies.
In the first run the release build and clippy took 8 and 9 minutes, starved by the clusters, so the builds now end before any cluster starts. Each change's own share was not measured, and neither was a run on two cores.
`tests/times.tsv` is from the loaded first measurement, and lacks the tests that came since: those get two cores and a minute.

**The scheduler's autogroups.** Builds took ten minutes for one minute's work whenever tests ran. Linux shares the cores among sessions first, and every node and every backend calls `setsid`. All the builds and
all the tests' own clients were one session, with the share of one backend. `nice` does nothing across sessions. Each test now gets a session of its own.

**Why `everything_survives_eviction_and_failovers` fails beside other work.** It failed in that run too, waiting 120 s for a round of `maintenance`. Nothing hangs. In 44 samples of that session on the loaded machine,
30 were in `REINDEX CONCURRENTLY` waiting for other transactions, 5 in `VACUUM` waiting for a pin, and 9 reading a page. A round has up to ten such waits in a row, each for the slowest transaction of the others,
and with 1 MB of cache those are long chains of page fetches, in which each wake-up waits for a core. A round of `indexes` took 20 to 30 s. So its time follows the run queue's length, which its CPU time does not show.
The test is unchanged, and takes the places of eight cores. Whether the margin had narrowed since a6a0212 was not measured.

**Not chosen.** Pinning tests to fewer cores would silently lower the fault harness's load, which follows the cores that it sees. A second machine was not needed.

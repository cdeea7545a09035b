# What CI runs, and where its time goes

This extends [251](251-the-scripts-join-the-queue.md). But for the last section, the figures are from single builds on a shared machine, and the gains are estimates.

**The problem.** CI took 49 minutes, of which the records explained 32. It also left out 118 scripts of losses, wrong answers and holes, every upgrade of a running cluster, and all chaos on 18.

## The time

| Found | Measured | Change | Estimated gain |
|---|---|---|--:|
| Packages were installed before any build began | 177 s, of which the builds need the first 60 | The rest is installed beside the builds. Only PostgreSQL's packages now have the build look for PostgreSQL again | 2 min |
| The release build linked seven programs, and CI runs one. Thin LTO optimises all of a program's crates again for each | Over 36 CPU-minutes for the last crate of `tidemark`, of 87 in all. The other six have 320 to 430 crates, against its 529 | `make program` | 2 to 3 min |
| The builds have grown since [117](117-one-queue-for-the-tests.md) | The release program took 87 CPU-minutes, where all took 52 | None | |
| The added scripts | 131 cases, 2,941 s at a load of 200 | They join the queue | -2.7 min |

No build is repeated: the test stage's `cargo` calls have the features and variables of the first. `cargo build` and `cargo test` do pick different features, but CI builds no development program by the first.

**So 35 minutes are not expected.** The rest of the 49 is probably the untimed tests: see the last section. The summary now says when the last test began, when the queue ended, and its tests' wall and CPU seconds.
`make record-times` keeps the stages' seconds in `tests/stages.tsv`.

| Not chosen | Would gain | Why not |
|---|---|---|
| More places than four to a core | Up to 5 min, since the recorded tests use 74% of the cores | It changes every fault test's share of the machine |
| Weighing the scripts of `import`, `query` and `lake` by their CPU time | 1 min | The same, for their neighbours |
| Starting the suite beside the release build | 3 min at most | The build would starve, or the fault tests |

## Earlier releases

`scripts/build-earlier` unpacks a commit, and lends it the dependencies that the tests' build has compiled, by hard links. Only `regex` and what builds with it were compiled again.
The stage `upgrades` does so for 6473b158 and 2422e60 in a session of its own, and then runs their scripts, two at a time, beside the queue. A clone without that history leaves them out, and says so.
At first it built at the lowest priority, where it shared the linters' part of the cores. On a busy machine that would have made it the last stage to end.

| Option | CPU-minutes for each release | Outcome |
|---|--:|---|
| A release build | Over 36, for the link alone | Too dear |
| A development build | 22 to 24 | Chosen, for two releases |
| The same without optimisation | 6 | The program overflows its stack at once |
| A stored cluster, 3.7 MB | 0 | Chosen for L70 and W290, which need only what a6a0212 and e56d42f9 stored |

Still left out, and counted: the scripts that need a running 47bbd8f, a6a0212, 7f11d97, d792f16 or e56d42f9, those that need Spark, and the older ones of lesser bugs.

**A wrong guess:** that `cargo clean --workspace` would clear the lent folder. It also deletes the crate `log`, since a benchmark has that name, and so nearly everything is compiled again.

## The first whole run, 22 minutes into its queue

It was on b2da6e14, with packages installed and some dependencies compiled, beside other work at a load of 130 to 490. The tests' build took 368 s, and the release build 600 s.

| Part of the queue | Minutes of all 128 places |
|---|--:|
| 396 untimed tests and scripts, of which 131 are the added ones | 8.4 |
| The 132 longest timed tests | 12.1, where their records say 9.9 |
| All other timed tests, by their records | 11.9 |

So the queue needs about 30 minutes on a quiet machine, and a run from a clean clone over 40. The audit had allowed under 3 minutes for the untimed tests.
The earlier releases took 21 minutes to build at the lowest priority, and their 15 scripts ended as expected while the queue still ran.

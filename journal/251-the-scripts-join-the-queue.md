# The scripts join the suite's queue

This extends [117](117-one-queue-for-the-tests.md).

**The problem.** CI took about 40 minutes on 32 cores: 8 of builds, 17 of scripts, and 15 of the suite, in a row. The scripts ran in three pools, of twelve mended, five open and one promise check.
A pool that had finished gave its places to no other, and each stage ended in a tail. 295 tests and 198 scripts had no recorded time.

**The roofline is the places, and not the CPU.** A fault test keeps its share of the machine, and a script had 1.8 cores. By the recorded times the scripts hold about 15,000 s of 1.75 cores,
which is 14 minutes of the machine, and the suite about 13. With the builds that makes about 34. **So 30 minutes is not expected, unless a script gets less than it had.** These are estimates: no whole run was made
before this entry. `.ci/run` leaves each stage's seconds in `target/stages/seconds.tsv`, and each script's CPU time with the tests'.

| Change | Gain by itself |
|---|---|
| One queue, longest first | The tails, and the idle places of the smaller pools: an estimated 3 to 5 minutes. The judge's self-test took 285 s on a busy machine, and now starts early |
| The machine's nextest, if it is new enough | One build of it, which competed with the others. Not measured |
| The linters at the lowest priority, with clippy beside the others, and no test waiting for them | Clippy no longer follows shellcheck, or competes with the builds' long chains. The linters also ran twice. Not measured |
| Doc tests beside the queue, and the browser's test built before it | They were after it, and held cargo's lock at its start. Not measured |
| Recording the untimed tests | One without faults goes from two cores to what it uses, and at least one. An estimated minute |

**How.** A test program of ten lines hands nextest's questions to the scripts' runner. A scheduler of our own could have started the suite before the release build ends, at the price of
nextest's filters, reports and signals. An open bug's cases are one test, since only one of them need fail.

**Places are stored.** They used to follow from the recorded CPU and wall time. A quieter machine gives a higher ratio, so recording anew would have given fault tests more cores, and made the queue longer.
Now a test keeps its places. A new one gets the two cores that it had while untimed, or fewer if neither its program nor its name tells of a fault. A script gets seven places, which is 1.75 cores.

**What changes for a script.** Its neighbours used to be scripts, which often sleep, and are now also tests that use their places. So it meets a busier machine. Like each test it has a session of its own,
where all scripts' clients used to share one.

**Not built: shared clusters.** Starting a default cluster took 3.4 s, and about 3.5 s of CPU: 1.1 in the command and `initdb`, 1.3 in the pageservers, and the rest spread evenly. The release build took 2.8 s.
The cheap tests of `analytic` and `gateway` are 137. If all shared, that would save about 480 s of one core, or 15 s of the queue. They create roles, change settings and read a node's counters, so each would need reading first,
and a failure would depend on its neighbours.

**Not built: kept dependencies**, which would save about 3 minutes (117). CI starts from a clean clone, and has no place to keep them. Two machines, one for the scripts, would give about 21 minutes.

## The first whole run

The queue took 24 minutes for 1,817 tests and scripts, with some other work on the machine. With built dependencies, and the build begun three minutes before, all of `.ci/run` took 29.
From a clean clone that makes about 34, so the 30 are missed. Three failed: a count that a total served, a script that needed a slow failover to set its case up, and one that predated the rule for kept literals.
An earlier run beside eight other builds had not finished compiling after 37 minutes, and was given up.

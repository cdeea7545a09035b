# Tests that failed in the full runs with branches

The first run was on `3632babf`. Two of its 2,027 tests failed, at a load of 100 to 530, since the last independent checks shared the machine.

| Test | Cause | Outcome |
|---|---|---|
| `branches::a_branch_outlives_its_parents_tables` | "cannot start threads". The machine has 32,768 process ids, and some 20 other clusters ran beside the suite. Another program failed so in the same seconds | Unchanged |
| `comparing::a_row_that_is_changed_in_the_copy_during_the_cutover_fails_it` | The test was wrong. It waited for exactly one waiter at any lock. But the follower soon waits behind the cutover, as a trace of `pg_locks` showed, and a slow poll saw none and then two | It waits for the cutover's own lock on that table. Its assertions are as before |

## Changed tests, checked independently

These verdicts are from reading the changes since cc54789b. Nothing was run for them.

| Test | Verdict |
|---|---|
| `comparing.rs`, above | **As strict.** Both assertions, the writer and the patience are the same. The commit now comes only once an exclusive lock on the ledger is awaited, as when the cutover drops its triggers |
| `offload_mixes_two_moments`, against its first version | **Stricter in its cases, with half the tries.** Its three statements stay, nine checks are new, and an error now counts as the bug. But each statement runs 10 times beside the writer, where it ran 20. A `max_wait` of two minutes keeps a slow node from passing by leaving the query to the primary |
| `gateway/readings.rs` | **As strict.** Sixteen tests moved. Only a heading and imports differ, and their recorded times moved with them |
| `gateway/cores.rs` | **Stricter.** Two more threads must be on the background's cores |
| `first_format.rs`, `seaweed.rs`, `outside.py` | **As strict.** Only their setting up changed |
| `offload_means_another_query`, `certificate_change_refuses_logins`, `collations.sql`, `shortcuts.sql` | Cases were added, and none was removed. The first now runs its old cases too with a user's `=` first in the path |

## The second run

It was on `63890840`, and two of its 2,031 tests failed. Its first minutes shared the machine with two promise checks and an upgrade, at a load of 330.

`pageserver/updated_table_falls_ever_further_behind`, the script of the open B55, could not be set up: after 32 large updates on a disk of 64 MB, `latest` took over 30 s. That had happened [once before](437-tests-that-failed-beside-replicas-and-early-replies.md), at a load of 400.
It is B55's own symptom, met early. That the load brings it on is likely, and unproven.

The promise is 120 s, so the set-up now waits that long. The workload, the faults and the check are unchanged. This was checked independently, by reading: what is no longer checked is freshness within 30 s there, which nothing promises.

`protocol::a_crowd_of_silent_strangers_keeps_nobody_out` once read over 1,024 connections in the lobby, and did not print how many. By reading, the test was wrong: 1,024 bounds one port, and the gauge sums all of a node's ports.
The gauge is also lowered just after the lobby's lock is let go, so it can be one too high for a moment. Neither was shown to be the cause. 
The first remedy let one of three readings keep the limit. Checked independently, that was slightly less strict, so it was undone. Now each lobby has its own series, which is set under its lock, and the test holds one reading of its port's to 1,024. That version was not checked independently.

`offload_mixes_two_moments` has its 20 tries of each statement again.

No full run followed these changes. The changed tests were run again, with the linters and the tests of metrics, the protocol and the gateway's security.

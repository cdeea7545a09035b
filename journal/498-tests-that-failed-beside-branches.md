# Tests that failed in the full runs with branches

The first run was on `3632babf`, at a load of 200 to 530, since the last independent checks shared the machine.

| Test | Cause | Outcome |
|---|---|---|
| `branches::a_branch_outlives_its_parents_tables` | "cannot start threads". The machine has 32,768 process ids, and some 20 other clusters ran beside the suite. Another program failed so in the same seconds | Unchanged |
| `comparing::a_row_that_is_changed_in_the_copy_during_the_cutover_fails_it` | The test was wrong. It waited for exactly one waiter at any lock. But the follower soon waits behind the cutover, as a trace of `pg_locks` showed, and a slow poll saw none and then two | It waits for the cutover's own lock on that table. Its assertions are as before |

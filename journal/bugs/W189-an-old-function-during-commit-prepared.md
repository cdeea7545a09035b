# W189: the primary called a function that an analyst had seen replaced

**Found by** independent testing of the fix of [B248](B248-commit-prepared-stalls-everybody.md), which had reopened this part of [W164](W164-the-primary-lacked-what-an-analyst-had-read.md).

**How it showed.** A prepared transaction replaces a function and leaves files. With its `COMMIT PREPARED` paused at the first file, an analyst got the new function's value, and then the primary gave the old one's. Unpaused, 40,000 files did not show it.

**Cause.** Requests had stopped waiting for that commit once its rows were visible. But PostgreSQL tells other sessions of new definitions only after it has removed the files.

**Fix.** B248's fix is undone, so requests wait until the command ends. A wrong answer is worse than that wait, which is B248 again.

**Test.** `tests/bugs/forks/primary_has_an_old_function_during_commit_prepared.sh`, which fails at 3092619.

# B261: `restore` failed beside a safekeeper that was just ending

**Found by** continuous integration, once, in `tests/bugs/tools/restore_beside_a_majority_in_doubt_gives_up_commits.sh`.

**How it showed.** After "A restore reaches …", the command ended with "another safekeeper is using …/safekeeper-2". The restore was recorded by then, but its safekeepers were not all founded.

**Cause.** `restore` starts the surviving safekeepers, writes its record, ends them, and empties their directories. Each also looks at the bucket every 5 s, and ends by itself when it sees that record.
Processes are found by their command line. One that is ending loses that with its memory, but keeps its files until its last thread has gone. So `processes::end` found nothing to wait for,
and the directory's lock was still held. On a busy machine that gap is long enough to hit. The failed run's node logs are gone: the cause is inferred from its output, and the script below gives the same message that way.

**Wrong guesses.** The run had been expected to fail in the chaos tests, or for a package that was not installed. Next, that the script's own `kill -9` had left the holder behind, but `restore` had started a new safekeeper on that directory, which answered.

**Fix.** Whoever takes a safekeeper's directory waits up to 10 s for its lock, as a start already waits for a killed node's ports. That covers a start just after a kill too. No other node locks its directory.
Having `processes::end` wait instead was considered and not built: nothing says whose an ending process is, so it would have to wait for those of every cluster on the machine.

**Cost.** A second safekeeper on a directory that is really in use is refused after 10 s, and not at once.

**Test.** `tests/bugs/tools/restore_fails_beside_a_safekeeper_that_is_ending.sh`, which fails at 2fa8cb02 and passes there with its control.

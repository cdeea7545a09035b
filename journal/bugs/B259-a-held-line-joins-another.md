# B259: a held line landed inside a statement's line

**Found by** independent testing of the fix of [B247](B247-a-statement-missing-from-the-log.md), which caused it. No release had it.

**How it showed.** With `logging_collector` and `log_statement`, 68 of 1,200 long statements had another record spliced in, and a CSV log was malformed.

**Cause.** The collector joins a message's pieces by the writer's process id. The supervisor wrote a session's held line under that id while the session wrote a statement's pieces itself.

**Fix.** Every line that may be held carries the id with one more bit, so the collector keeps the two apart. Making a statement's line wait behind the held one would have brought B247 back.
Marking only the pieces that are in fact held would split a message whose later pieces no longer need to wait.

**Test.** `tests/bugs/forks/collector_joins_a_held_line_to_a_statement.sh`, which fails at 3092619.

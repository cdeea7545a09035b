# W29: five rare differences of a pooled session

| How it showed | Cause | Fix |
|---|---|---|
| After two roles swapped names, a session was the other role | `SET ROLE` moved by name | It moves by oid. `SHOW role` then gives the new name, where PostgreSQL keeps the old |
| FATAL for a setting that the session's role had allowed | It was checked again under whichever role was in force | PostgreSQL's own settings are put back as the superuser. Setting the role first would fail after `RESET ROLE` |
| `currval('a')` waited for a lock on `b` | It also restored `lastval`, which locks that sequence | `currval` is lent its one value for the call, and restores nothing. `setval` waits as before |
| The unnamed statement was read in a later encoding | The gateway kept the client's bytes | [W13](W13-the-unnamed-statement-changes-types.md) |
| It was lost after a Parse that was skipped | The gateway acted on what was sent | The same |

**Test.** `gateway`: `moving::a_session_keeps_its_role_and_what_that_let_it_set`, `moving::currval_waits_for_no_other_sequence` and `moving::the_unnamed_statement_moves_as_postgresql_has_it`, each seen to fail on a6a0212. The script passes.

**Cost.** None expected beyond W13's; unmeasured.

**Checked independently.** 40 random runs of 150 steps by three sessions, against a direct connection and stock PostgreSQL, with roles, the unnamed statement, `nextval`, `currval`, `lastval` and `setval`. None differed.
A case written from the code found a new wrong answer: after `currval`, a `nextval` that failed at its sequence's end became what `lastval` spoke of. The first mend restored that too unless the lock would have to be waited for, which left the two at once.
`moving::currval_waits_for_no_other_sequence` has the case, seen to fail before.

**Checked independently, again.** A failed `nextval` while `lastval`'s sequence was locked did give the wrong answer. The half-restored state is now gone: the shim stands in for `currval`,
also in compiled expressions. The same test has the case, seen to fail before, and the script passes. That change has had no independent check.

**Checked independently, a third time.** The stand-in gave a direct connection's answers in 11 cases: under an alias, in compiled expressions, around `nextval` and `setval` in one statement, after `RESTART`,
`DISCARD SEQUENCES` and a drop, under another role, in a read-only transaction, beside a sequence with `CACHE`, and for what is no sequence.

# B167: analysts were denied needlessly

**Found by** independent testing of clients' records and the guards.

| How it showed | Cause | Fix |
|---|---|---|
| `available` gave 42501 during a migration | The statement went back to where its name meant a table or column that has been dropped | If it cannot be planned there, it waits at the first position |
| A stored `role` that the login could not take kept it out | It was checked like one that the client asks for | It is passed over, as in PostgreSQL |

**Test.** `tests/bugs/record/available_is_denied_after_a_migration.sh`, `tests/bugs/guards/stored_role_keeps_analysts_out.sh`, which fail at d792f16.

**Seen again**, once, at 55f78d7 on a busy machine: with `CHANGE=column`, one statement of 1,532 got 42501. The script had passed twice before. It was traced later, as [B265](B265-available-is-denied-beside-a-migration-in-steps.md).

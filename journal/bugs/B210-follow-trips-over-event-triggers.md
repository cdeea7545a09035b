# B210: `--follow` tripped over the source's event triggers

**Found by** independent testing of the import.

**How it showed.** A log of DDL with an unqualified table kept it from starting. A guard against drops failed `cutover` after writers were let in.

**Cause.** The publication was made and dropped with the triggers on, and with no search path.

**Fix.** A superuser passes them. For another role they run under its usual path, and the drop is tried and undone at the start. A refusal names the triggers.

**Test.** `tests/bugs/readers/follow_trips_over_the_sources_event_triggers.sh`.

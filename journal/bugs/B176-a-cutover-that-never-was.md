# B176: a cutover that never was, and a clone that dropped its original's slot

Both were found by independent testing, and both took a name for an identity.

| How it showed | Cause | Fix |
|---|---|---|
| The copy was dropped and made anew, empty. `--follow` exited 0 with "has been cut over" | A database of that name without the progress table counted as cut over | It must also be the database that the command began with, by its OID |
| A cluster that was restored from a backup rehearsed the move, and dropped production's slot | The slot was named by the system identifier, which a restore keeps | The name also has the cluster's mark |

**Cost.** A cluster that is restored into another directory can neither continue nor abandon its original's move. A move that an earlier release began keeps its name, and so stays open to a clone.

**Tests.** The finders' `follow_reports_a_cutover_that_never_was.sh` and `clone_drops_its_originals_slot.sh`.

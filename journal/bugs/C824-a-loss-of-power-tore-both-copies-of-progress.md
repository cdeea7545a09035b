# C824: a loss of power tore both copies of `progress`

**Found by** independent testing of the log.

**How it showed.** After many safekeepers had been replaced, a loss of power made two of three lose their memory, and no primary was elected.

**Cause.** `progress` had a mark for every member that there had ever been, so each copy grew beyond one sector. Both are overwritten in place for one sync. About ten scars do the same.

**Fix.** It leaves out the marks of removed members that `control` has. If it is still longer than a sector, one copy is synced before the other is written, and a torn one is replaced first. The format is the same.

**Tests.** `log/torn_progress_stops_the_cluster`, and `no_loss_of_power_tears_both_copies_of_a_long_one` for the scars.

**Cost.** A safekeeper with about ten scars in the log that it keeps syncs twice more for each group, until that log is trimmed. This was not measured.

**Not chosen.** A file of its own for the scars would cost no syncs, but needs a new format, and a rule for a write that is lost in one of the two files.

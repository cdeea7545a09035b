# B800: a restore onto new machines was refused both ways

**Found by** independent testing of the operator's tools.

**How it showed.** A spare had once replaced a safekeeper. Then two more were lost, and others installed under new names. `restore` took that newest file for an old one, and asked for the old names. `deploy prepare` refused those.

**Cause.** A file that shares few names with the roster may be older than it or newer, and nothing said which.

**Fix.** [Layouts have numbers](../800-one-numbered-layout.md) now. A file is taken if no later layout is known, and each voter that it lacks is named in `--destroyed`.

**Not quite the report's fix.** It would take a file whose other names have never been members. Once the disks are lost, nothing knows who has been.

**Cost.** None.

**Test.** `tests/regress/restore/restore_onto_new_machines_is_refused_both_ways.sh`.

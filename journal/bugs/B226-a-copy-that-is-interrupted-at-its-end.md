# B226: a copy that was interrupted at its end was stuck

**Found by** independent testing of the runbook, at 1669b5b.

**How it showed.** `restore --from` got a signal just after it had written `cluster.toml`. Run again, it said that there was a cluster already, and `up` said that it had not been stopped cleanly.

**Cause.** The file made the cluster exist before the note by which `up` finishes a restore.

**Fix.** The note is written first. Once the file is there, `up` starts the copy.

**Test.** `tests/bugs/runbook/copy_interrupted_at_its_end_is_stuck.sh`, which fails on 1669b5b.

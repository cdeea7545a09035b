# B828: a branch of a followed copy stays read-only (open)

**Found by** independent testing of the operator's tools.

**How it shows.** A branch that is made during `import --follow` has the moved database with its guards. No command opens it there.

**Cause.** The guards are triggers in the database, and only `cutover` removes them. That needs the source's slot, which is the parent's.

**Not mended.** The seal could drop the guards. But a followed copy's sequences are set only at the cutover, so the branch would give out keys that are taken. It needs a way to set them without the source.

**Test.** `restore/branch_of_a_followed_copy_stays_read_only`, which is expected to fail.

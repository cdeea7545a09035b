# L706: `cutover` said "equals its source" without a commit that came while it waited (mended)

**Who found it.** Independent testing of the import. The plain insert was known as K617.

**How it showed.** A reader of the copy held a lock, so `cutover` waited. A job at the source added the next partition meanwhile, and filled it. The command let writers in, exited 0 and dropped the slot. The copy had 1 row of 3.

**Cause.** The last look at the source came before the wait for the copy's locks. The look after the opening read only the slot, the sequences and the views, and a new table is in no slot.

**Fix.** The order is turned round. The opening transaction takes its locks first. Then come the slow looks (the dump, what is not followed, the obstacles), the roles, and last the quick ones: the slot, the tables' shape, and open writers. Only then does it set the sequences and commit.
The look after the opening uses the same function, so it has the definitions too.

The comparison covers more than any of those: the twin, the extensions' owners, and grants on built-in objects. They cannot be repeated under the locks, since they read and write the copy from other sessions.
So a digest of all the source's catalogs is taken before the comparison, and again at the last look. If it differs, the transaction is rolled back, and all is compared once more. A second difference fails the command.

**Considered.**

| Option | Why not |
|---|---|
| Let the second round go by the dump alone, so that temporary tables cannot put the cutover off for ever | That was the first fix. Independent testing left a `REVOKE` behind by it. The digest now leaves temporary tables out |
| Compare the roles after the opening too, as the report proposed | They belong to the whole server. Another database's new password would then fail every later `cutover`, with the copy already writable |
| Lock the source's tables across the commit | It closes the last moment, but takes a lock for each table, and makes the source wait for a command that may be suspended |

**What is left.** A commit in the moment between the quick looks and the opening is not in the copy. The command then fails, and keeps the slot. A role's change in that moment is not noticed.

**Cost.** Readers of the copy on the transaction endpoint wait for one dump of the source's schema. The first fix had no bound on that, and independent testing kept them out by a lock at the source. It now gets 20 s more than the comparison took. The writers' stop has one more look at the slot and two digests, and doubles if the catalogs are written meanwhile.

**Tests.** `import/cutover_passes_without_a_commit_made_before_it_lets_writers_in.sh`, and three in `operating/following/cutover.rs`.
The two tests `every_cutover_reports_…` wrote during the wait, which is now refused with the copy still read-only. They now write between the opening and the last look, and require the same outcome as before.

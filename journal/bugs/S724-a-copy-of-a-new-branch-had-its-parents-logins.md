# S724: a copy at a branch's first position had the parent's logins

**Found by** independent testing of what the project had admitted.

**How it showed.** `restore --to` the position that `branch create` prints gave a cluster that took production's passwords, and had its user mappings.

**Cause.** That position is the parent's last. The commits that seal the branch follow it.

**Fix.** The branch's configuration has `sealed_position`, and a copy or branch at an earlier one begins there. No user has committed in between, so the rows are the same. An unfinished branch is the source of nothing.

**Test.** `restore/copy_of_a_new_branch_has_its_parents_logins`.

**Cost.** One more key in a branch's configuration. Branches that 6473b158 made lack it, and are as before.

**Not chosen.** The report would move the first position, and print that. But the printed one is also a position of the parent, by which a subscriber is seeded, and analysts read it to see what a migration changed.

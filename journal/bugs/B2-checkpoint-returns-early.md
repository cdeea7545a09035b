# B2: `checkpoint` returned with a parent or a healthy table unpublished

**How it showed.** It exited 0 while a partition had 220,054 rows in Iceberg and its parent 20. It also exited 0 without a table that was being written when the publisher was killed.

**Cause.** `complete_through` went by the tables' own positions, and a parent can be older than all its partitions. And one death or one error made a table count as failing,
which a checkpoint names and does not wait for.

**Fix.** `complete_through` does not move in a cut in which a parent is behind its members and will catch up. [B3](B3-busy-parent-is-never-published.md) sees to it that it does.
A table counts as failing only from the second death or error, or if its pages cannot be read. Deaths are forgotten after a cut that holds nothing back.

**Test.** `analytic/isolation`: `nothing_counts_as_published_that_a_parent_lacks`. In the publisher: `one_death_makes_a_table_slow_and_a_second_makes_it_fail`, `only_a_second_failure_is_the_tables`.

**Cost.** A checkpoint waits longer: for parents, and for a second try. It waits for as long as one partition takes over a minute at every cut while others are written too.

**Checked independently.** On a store with 2 to 5 s of latency, a writer moved sums between 42 partitions on two levels and between heirs of two parents, with large inserts,
partitions made and dropped, and a killed publisher. Seven checkpoints took 11 to 25 s. After each, pyiceberg found all three parents balanced, with all that was committed before it. None was then held back.

`nothing_counts_as_published_that_a_parent_lacks` was seen to fail once `complete_through` ignores the parents again.

# W17: one commit under a clock that was ahead hid later commits from a time

**How it showed.** `read_at` a time, and `restore --to` it, left out 100 commits that were stamped before it, and said nothing.

**Cause.** Both stopped at the first commit that is stamped later, and looked no further.

**Fix.** They read on. If a commit that is stamped by that time follows one that is stamped over a second after it, the time is refused with both positions,
either of which can be asked for. They read as far as the pageserver's own clock says that the time had not passed, or was itself set back, and at least to the end of the next layer.

**Test.** `bucket/past`: `a_time_that_came_twice_is_refused_with_both_positions`.

**Cost**, not measured. A time reads the journal of one or two more layers. A commit that stalls for over a second between its stamp and its record makes the times
within that stall ambiguous too, and they are refused.

**Left.** A clock that steps back by less than a second cannot be told from commits that overtake each other, and may hide that much.
This is open: with a step of 0.9 s, `storage/small_step_of_the_clock_hides_commits` counts 0 of 3 rows by `read_at`, and all with no step. `restore --to` was not run for it.
No fix was tried, and none is shown to be impossible: the primary could keep its stamps from going back.

**Checked independently**, with two shards. The test fails on a6a0212, which answers. Of 100 times within a load of 300 commits a second and a bulk insert, none was refused or saw a later row.
With one commit an hour behind, a time just before it was refused, and those after it were right. With one an hour ahead and then a failover, a time after it was refused, and was right
once a snapshot lay between. A time before the failover left out only the commit that was stamped ahead. `restore --to` three of these times agreed with `read_at`.

# W32: `available` went back in time within a session

**How it showed.** A session counted 809 orders, and next 579, in a statement that also named a table that was taking in a large change.

**Cause.** Such a statement went back to wherever all its tables were at hand, and knew nothing of its session.

**Fix.** A session remembers the greatest position that it has read at `latest` or `available`, and no statement at `available` goes back beyond it.
If the table is not at hand there or later, the statement waits as `latest` would, and fails with 57P03 after `max_wait`. `DISCARD ALL` forgets the position.

**Test.** Two more steps in `analytic/isolation`: `a_table_whose_tail_does_not_fit_waits_alone`.

**Cost.** Availability: such a statement used to be answered at once. A new session still is.

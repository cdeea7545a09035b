# B191: `safekeepers replace` brings back a replaced safekeeper

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** After an interrupted `replace`, the next starts the removed member, on its old directory, as its new one.

**Cause, by reading.** `safekeepers/local.rs` takes any configured safekeeper that has no seat.

**Open.** No fix has been tried. One to try: pass over those that are marked as removed.

**Test.** `tests/bugs/tools/replace_brings_back_the_safekeeper_that_was_replaced.sh`, expected to fail.

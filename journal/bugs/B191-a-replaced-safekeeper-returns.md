# B191: `safekeepers replace` brings back a replaced safekeeper

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** After an interrupted `replace`, the next starts the removed member, on its old directory, as its new one.

**Cause, by reading.** `safekeepers/local.rs` takes any configured safekeeper that has no seat.

**Fix.** One whose mark shows that it has had log is not taken. It is deleted at the end of the change.

**Not taken.** Always making a new one. The late wish of a command that has died could then add a second.

**Test.** `tests/bugs/tools/replace_brings_back_the_safekeeper_that_was_replaced.sh`.

**A mark shows no log** if its safekeeper stopped between a vote and following the winner. So the command now also reads the directory. A removed member that reboots has such a mark too, and `replace_takes_a_member_whose_mark_shows_no_log.sh` fails that way at 1669b5b.

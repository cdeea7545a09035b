# B238: A statement that logs a line waits for the quorum with its locks, so a hot row with `RAISE LOG` is updated many times slower

**Found by** independent testing of the primary's fixes.

**Cause.** K14's fix sleeps in the backend (`gate_admits_message`). At 2422ca2 a hot row fell from 2,335 to 146 updates a second.

**Open,** and not tried. The supervisor could hold the line instead. Deleting that branch of `messages.c` would reopen K14.

**Test.** `tests/bugs/leaders/logged_lines_hold_the_pools_backends.sh`.

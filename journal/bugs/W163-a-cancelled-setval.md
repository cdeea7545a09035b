# W163: a cancelled `setval` had taken effect

**Found by** independent testing of cancels, at 1669b5b.

**How it showed.** A queued `SELECT setval(…)` with a request behind it got 57014, and the sequence was set.

**Cause.** Of all functions, only those of advisory locks counted as lasting.

**Fix.** `setval`, `setseed`, `lo_export` and the built-in functions that act on the server count ([B241](B241-a-cancel-passes-a-write.md)). Such a request succeeds, and passes the cancel on.

**Test.** `tests/bugs/programs/cancelled_select_has_taken_effect.sh`.

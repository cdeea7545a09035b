# W12: custom settings whose names are not ASCII

**How it showed.** After a session had set `é.v1`, `é.v2`, …, the next one in its backend had those values, also under its own names. With 80 of them the primary crashed.

**Cause.** The shim hides a custom setting by renaming it inside PostgreSQL's sorted array. It assumed that the hidden name sorts first, but `char` is signed.
The array went out of order, a lookup missed, and PostgreSQL reallocated the array under the shim's loop.

**Fix.** The settings to clear are collected first. One function renames, and moves the entry to its place in either direction. It ends the backend if a value is still there.
A hidden setting cannot be set, so `set_config(chr(1), …)` fails. Such sessions still pool.

**Test.** `gateway`: `moving::custom_settings_of_any_name_stay_with_their_session`, seen to fail on a6a0212. Both scripts pass.

**Cost.** None expected; unmeasured.

**Checked independently.** 40 random runs of 150 steps by three sessions, against a direct connection and stock PostgreSQL, with custom names in four scripts and both cases, five client encodings, login options, rollbacks, `RESET ALL` and `DISCARD ALL`. None differed.

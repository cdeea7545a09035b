# W160: a cursor ignored later settings

**Found by** independent testing of analysts' programs, at 1669b5b.

**How it showed.** After `SET LOCAL app.tenant`, `FETCH` gave the earlier tenant's rows.

**Cause.** Only the time zone and the styles were compared.

**Fix.** A statement notes the settings that it has read, and its cursor is refused once one differs. Refusing after any `SET` would have failed plain exports. What the row store reads is not known, so there all custom ones count.

**Test.** `tests/bugs/programs/cursor_ignores_later_settings.sh`, which fails at 1669b5b.

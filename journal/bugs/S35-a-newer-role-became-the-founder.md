# S35: a newer role became the founder

**Found by** independent testing of the fix of B212, before any release had that.

**Cause.** The backend had logged in as the founder, and only its session's user was changed. A function's `SET session_authorization` goes by who logged in.

**Fix.** That of B212 is undone.

**Test.** `tests/bugs/reports/newer_role_becomes_the_founder.sh`, which fails at 2422ca2.

# B67: a reset set a password that did not log in

**How it showed.** In the check of [B59](B59-a-reset-ends-pooled-sessions.md). With a lone soft hyphen as the password in the configuration, `reset-password` reported success, and the superuser then had no password.
With U+1D2C, U+0340, U+2135 or U+FB1D in it, the role had one that `psql` could not log in with. Stock PostgreSQL takes all of these. So do both endpoints, if `ALTER ROLE` sets them.
The cluster makes no such password, so it takes a file that was edited by hand.

**Cause.** The command hashes the password itself, so that the server cannot log it. Its library prepares a password by RFC 4013. PostgreSQL and libpq differ: they take the bytes as they are if nothing would be left,
and look for prohibited characters before they normalize, not after. So the soft hyphen became an empty password, which PostgreSQL clears.

**Fix.** The command refuses, and changes nothing, if the password is empty or preparing it could change it. Every client hashes any other as it is.

**Test.** `operating/trouble`: `a_reset_sets_no_password_that_would_not_log_in`, which fails without the fix.

**Checked independently,** by reading alone. A password that passes is its own prepared form, so it is hashed as it is whether or not a client finds a prohibited character in it.
One with a zero byte passes too, and libpq cannot send that.

**Cost.** Some passwords are refused that worked, such as one with a ligature, a no-break space or an accent that is not composed. `ALTER ROLE` still sets them. The two crates that it uses were in the build already.

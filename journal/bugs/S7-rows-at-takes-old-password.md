# S7: `rows-at` let a dropped superuser in

**How it showed.** A role that had been dropped since logged in with its password of then, without TLS, and read the machine's
files.

**Cause.** The row store at a position checked passwords against its own, old, catalogs.

**Fix.** It takes only a password that is made for the run and printed in its URL, and insists on TLS where loopback does.

**Test.** `operating/authority`: `an_old_position_takes_no_old_password`.

**Cost.** Whoever is to read there needs the printed password; their own is refused.

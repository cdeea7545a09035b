# B172: `import` ran checks in UTC

**How it showed.** Found by independent testing of the import. A database with a stored time zone and `CHECK (day = date_trunc('day', day))` could not be imported.

**Cause.** Rows were loaded under the settings by which they are printed. [W101](W101-followed-rows-are-indexed-in-utc.md) had mended that only for following.

**Fix.** Tables are loaded as views are, under the database's own settings. It costs nothing.

**Test.** The finder's `import_runs_checks_in_utc.sh`.

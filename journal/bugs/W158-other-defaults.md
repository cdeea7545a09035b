# W158: a temporary table took other defaults

**Found by** independent testing of analysts' programs, at 1669b5b.

**Cause.** `OVERRIDING USER VALUE` was never read. A default's function was looked up by name at each use, so another search path found another.

**Fix.** The first is refused. So is a default while its name finds other functions than at first.

**Test.** `tests/bugs/programs/temporary_table_takes_other_defaults.sh`, which fails at 1669b5b.

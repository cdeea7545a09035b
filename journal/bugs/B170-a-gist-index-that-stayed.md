# B170: a GiST index stayed pinned after its build

**Found by** independent testing of the commit path.

**How it showed.** On 15, a cache of 16 MB held 54 MB long after `CREATE INDEX ... USING gist` on points.

**Cause.** 15's sorted build logs each page, and writes it with the LSN 1. The shim took such a page for one that was never logged.

**Fix.** A GiST page with that LSN is pinned as part of a new file, until its transaction ends. By then every GiST build has logged its pages. Those of an unlogged index are still kept, by its init fork.

**Cost.** None that is known.

**Test.** `tests/bugs/log/built_gist_index_stays_pinned.sh` fails on 2422e60, and passes now.

# L49: a copy of the session's own database did not open after a failover

**Found by** independent testing of the commit path.

**How it showed.** A session dropped a table and ran `CREATE DATABASE copy TEMPLATE shop` from inside `shop`, while others made temporary tables. The copy took commits.
After a handover every login failed: "cannot redo the change ... the page has no item 37".

**Cause.** The primary copies the files as a checkpoint left them, and the pageservers copy the pages as they are at the record that follows. Between the two, the session
read its catalogs again and pruned a page of `pg_class`. The primary's copy kept the dead tuples, and its later prune named slots that the pageservers' copy lacked.

**Fix.** When `CREATE DATABASE` opens the directory of the session's own database, the shim writes that database's buffers out. No catalog is read from there to the record.

**Copies that were broken.** The two pages differ only in dead tuples and unused slots. So on a page that began as a copy, redo adds unused slots when a record frees one beyond the last, or fills one after a gap.
Passing over the prune alone would not do, by reading: the primary may first insert behind the dead tuples. Other pages are held as strictly as before.
A cluster that 2422e60 had broken, with 200 more tables and a `VACUUM FREEZE` in the copy, was started with the fix, on 15 and 18. It had its 2,000 rows, and amcheck of `pg_class`, `checkpoint --compact` and `verify` passed.

**Not chosen.** Refusing one's own database as a template, which PostgreSQL allows.

**Cost.** Two walks through shared buffers for such a copy. On a copied page, a missing insert into the last slot is no longer noticed by the next insert.

**Tests.** `failover`, `copies::a_session_may_prune_its_catalogs_while_it_copies_its_own_database`, which failed on 2422e60 with that message. pgformat's `redo`,
`only_a_copied_page_may_lack_the_slots_of_dead_tuples`. `tests/bugs/log/copy_of_own_database_is_lost.sh` passes.

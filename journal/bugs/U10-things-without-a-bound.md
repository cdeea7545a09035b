# U10: things that had no bound

## Storage that a failover cut off

**How it showed.** A table that was being filled when the primary died kept its 30 MB for good.

**Cause.** Only an abort's record drops such a file, and a transaction that is lost writes none.

**Fix.** Once for each database and incarnation, autovacuum or a `VACUUM` of the whole database compares the boot's files with `pg_class` and the relation maps, and its
directories with `pg_database`. It drops the rest, by PostgreSQL's own records (`shim/c/orphans.c`). It waits until no transaction from before the boot is prepared.
That also clears what earlier versions left.

**Test.** `failover_state::storage_that_a_failover_cut_off_is_dropped_and_no_other`. By hand: seven kills under rewrites, truncations, `REINDEX CONCURRENTLY`, `CREATE DATABASE`
and `VACUUM FULL` of mapped catalogs left no stray file and no missing one, and `verify` agreed.

**Cost.** One scan of `pg_class` for each database and incarnation. A database to which nobody connects is not looked at.

**Checked independently.** Two runs killed the leader 55 times under rewrites, drops, savepoints, prepared transactions that outlived it, temporary and unlogged tables,
`VACUUM FULL` of mapped catalogs and databases that reuse an OID. In one the OID counter kept wrapping around. 706 files were dropped, none was missing or left over,
155 old positions read rightly, and `verify` agreed. One hole was found: in a pipeline, `VACUUM` went by its own transaction's changes before PostgreSQL refused it, so a superuser's
`DELETE FROM pg_database` that was rolled back deleted that database. Now no transaction that has written looks, nor any beside another history's bucket.
The first has the test `no_storage_is_dropped_for_a_change_that_is_undone`.

**Checked independently, again.** Both were read. One run swept beside open drops, truncations, rewrites and changes of type that keep an index, a prepared drop, `VACUUM FULL` of mapped catalogs,
a reused OID and a serializable default. Nothing went while a transaction with 100 subtransactions was prepared over two failovers. Then 26 files did, and after another failover `pg_amcheck` and `verify` agreed, also at an old position.

## Foreseen rows of a lost transaction

**How it showed.** A large transaction is lost in a failover while an older one is prepared. Its foreseen rows stayed on each query node until a later boot, and another
table that needed their room was refused at `latest`.

**Cause.** A boot's checkpoint tells readers only that all before the oldest prepared transaction are over. Later ones stayed open. One that is prepared, or just stays open,
kept its room in the same way.

**Fix.** If a transaction is prepared, the boot logs one ordinary abort record for the lost ones after it, a million at most. And when committed rows find no room,
a query node gives up all that it has foreseen. Those rows are read at their commit, if that comes.
Moving the bound in the state instead was rejected: a node of an earlier version would then take the prepared transaction for lost.

**Tests.** `failover_state::a_prepared_transaction_keeps_no_lost_one_open`, which looks at the state that readers use, and
`analytic/large_transactions`: `foreseen_rows_give_way_to_committed_ones`.

**Cost.** Such a boot reads the commit status since that transaction, and logs about 1 KB more. After a shortage, queries on a table wait at the commit of a large transaction
that was open. A leap is tried again by itself; a statement at an old position that meets the shortage fails once.

**Checked independently.** On a node with 12 MB for tails, six writers ran 289 transactions on three tables for 100 s, with savepoints, aborts, prepared transactions and four
failovers, and room ran out again and again. Of 673 answers at `latest` and `available`, each distinct one was read again at its position by a node with room, and 12 by `rows-at`. None differed, nor in a second run with 25 MB.
The test's later edit compares the commit from the tail, which is stricter, but had dropped the comparison after a cut. That is back.

**The abort was checked apart:** the two runs above prepared 135 transactions, some with subtransactions, and ended them before or after a failover. Nothing was found.

## A container's memory

**Cause.** The primary sized its buffers, and watched its sessions, by the machine's memory.

**Fix.** It takes the lowest limit of its control groups, of either version, and the shim also watches what that group uses, less its cached files.

**Tests.** `failover/extremes::the_largest_session_is_ended_before_a_containers_limit_is_reached`, and a unit test of `primary/src/container.rs`.
Both use files that stand in for a control group. It was not run under a real limit.

**Cost.** In a container, shared buffers are now at most an eighth of its limit.

**Checked independently.** The kernel's cache of names counted as used, though it is taken back as files are, so a container could seem full for good. It no longer does with version 2 of
control groups; version 1 does not report it. The test is `a_container_that_is_full_of_cached_names_is_not_short_of_memory`, with stand-ins again. That mend has not been checked by another.

## Logs

**Fix.** The log file of a node that `up` has started begins again at 256 MB, and its last 32 MB are kept beside it. Under a service manager the journal has its own bound.

**Test.** `failover/extremes::a_nodes_log_does_not_grow_for_ever`.

**Cost.** Older lines go, and so can one that is written at that moment.

**Checked independently**, by reading alone. Nothing was found.

## The publisher's rest

**How it showed.** From reading. A table's rest grows fourfold with each death of the publisher, up to an hour. That count was forgotten only when no table at all was held
back, and a checkpoint passed over a resting table even if it had been mended.

**Fix.** A table's count is forgotten once a cut has it level. A checkpoint that needs a new cut ends all rests, once: the publisher that follows a death does not do so for the same checkpoint.

**Test.** `analytic/isolation`: `a_checkpoint_ends_the_rest_of_a_table_that_was_blamed_for_deaths`. The count has no test of its own.

**Cost.** A table that does end the publisher costs each such checkpoint one restart of it.

**Checked independently.** By reading: the checkpoint did not wait for that try, and made none if an ordinary cut came first. [B25](B25-checkpoint-succeeds-without-a-table.md) mends both, and has not been checked by another.

## The term history

**How it showed.** A script showed about 18 bytes for each term, in each safekeeper's control file. Elections send the history whole, and at about a million terms it
would pass the 17 MB of a frame. Failovers never get there, but primaries that fail to boot for days on end could.

**Fix.** A new leader keeps the last 100,000 terms, and always one with a committed record. Histories are compared from the later of their first terms, which is as before for whole ones.
A safekeeper that lacks that term refuses to follow. A reader of the latest position does not count a member whose log ends before its history begins.

**Tests.** In the simulator, with one to three terms kept: `every_seed_keeps_one_history_while_old_terms_are_forgotten`, `member_misses_more_terms_than_are_kept` and
`many_terms_reach_one_member`. The last two fail without their rules. `admitted/term_history_is_bounded` takes a real cluster to the bound.

**Cost.** A safekeeper that has missed 100,000 terms must be emptied. No message or file changes its form, but a safekeeper of an earlier version refuses a history that has been shortened.

**Why not fewer.** A term could be forgotten as soon as every member is past it. But a disk that comes back from an old copy could then not tell its own log from another history's,
and would have to drop it, perhaps with the last copy of commits that a rollback has lost (L2). And every upgrade would meet shortened histories. That is too high a price for 3 MB.

**Checked independently.** Nothing unsafe was found. The simulator ran 20,000 new seeds with one to three terms kept, a fifth of them with readers. A real cluster that kept three went through 42 terms
under load, with safekeepers that lagged, had an uncommitted end, were emptied or came back on old disks. Four were stranded, said so in their logs, and came back when emptied. No commit was lost and no read stale.
The status shows a stranded one only as lagging. The simulator's earlier seeds are as strict as before: it empties a member only if terms are forgotten, and now asserts that.
No seed fails without the reader's rule. By reading, it is a second guard: members count together only with the same term's roster.

**The script was replaced, and that was checked independently.** `term_history_is_never_pruned` wanted no growth from the second term on, so it rejected any bound but two. The promise is a bound. The new one
forges 100,000 terms, allows the same 60 bytes for the same twelve more, and also counts the rows. It fails on 8ccbaf1, by 264 bytes, and passes with 6. It says nothing of growth below the bound.
A second check agreed: it fails on a6a0212 and passes on af4d9c3. It is as strict about the promise, and asks less than the old script, whose growth in the first terms is still there.

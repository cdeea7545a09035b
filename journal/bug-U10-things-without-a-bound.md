# U10: things that had no bound

None of these mends has had an independent check.

## Storage that a failover cut off

**How it showed.** A table that was being filled when the primary died kept its 30 MB for good.

**Cause.** Only an abort's record drops such a file, and a transaction that is lost writes none.

**Fix.** Once for each database and incarnation, autovacuum or a `VACUUM` of the whole database compares the boot's files with `pg_class` and the relation maps, and its
directories with `pg_database`. It drops the rest, by PostgreSQL's own records (`shim/c/orphans.c`). It waits until no transaction from before the boot is prepared.
That also clears what earlier versions left.

**Test.** `failover_state::storage_that_a_failover_cut_off_is_dropped_and_no_other`. By hand: seven kills under rewrites, truncations, `REINDEX CONCURRENTLY`, `CREATE DATABASE`
and `VACUUM FULL` of mapped catalogs left no stray file and no missing one, and `verify` agreed.

**Cost.** One scan of `pg_class` for each database and incarnation. A database to which nobody connects is not looked at.

## Foreseen rows of a lost transaction

**Cause.** A boot's checkpoint tells readers only that all before the oldest prepared transaction are over. Later ones stayed open, and query nodes kept room for their rows.

**Fix.** If a transaction is prepared, the boot logs one ordinary abort record for the lost ones after it, a million at most.
Moving the bound in the state instead was rejected: a node of an earlier version would then take the prepared transaction for lost.

**Test.** `failover_state::a_prepared_transaction_keeps_no_lost_one_open`. It looks at the state that readers use, and not at their memory.

**Cost.** Such a boot reads the commit status since that transaction, and logs about 1 KB more.

## A container's memory

**Cause.** The primary sized its buffers, and watched its sessions, by the machine's memory.

**Fix.** It takes the lowest limit of its control groups, of either version, and the shim also watches what that group uses, less its cached files.

**Tests.** `failover/extremes::the_largest_session_is_ended_before_a_containers_limit_is_reached`, and a unit test of `primary/src/container.rs`.
Both use files that stand in for a control group. It was not run under a real limit.

**Cost.** In a container, shared buffers are now at most an eighth of its limit.

## Logs

**Fix.** The log file of a node that `up` has started begins again at 256 MB, and its last 32 MB are kept beside it. Under a service manager the journal has its own bound.

**Test.** `failover/extremes::a_nodes_log_does_not_grow_for_ever`.

**Cost.** Older lines go, and so can one that is written at that moment.

## The publisher's rest

By reading, it is bounded: by an hour, and it is forgotten after a cut in which no table failed (`publisher/src/parent.rs`).

## Still open: the term history

`admitted/term_history_is_never_pruned` shows about 18 bytes for each term, in each safekeeper's control file. Elections send the history whole, and at about a million terms it
passes the 17 MB of a frame. Failovers never get there, but primaries that fail to boot for days on end could. No mend was tried: histories are compared from their first term,
so pruning changes the quorum's rule for where two logs part, and needs the simulator.

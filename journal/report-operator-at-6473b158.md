# Branches, restores and moves, at 6473b158

Each script has a control, and showed its bug on the unchanged program in every run that reached its case: at least two. The causes are from reading, and no fix was tried.
Paths are below `crates/tidemark/src`, unless they begin with `crates`. The load average, where it was looked at, was 26 to 184.

## S: `branch create` runs the parent's event trigger, and so writes to production

`new_branch_runs_its_parents_event_trigger.sh`, `MODE=ALWAYS` 2 of 2 and `MODE=REPLICA` 1 of 1.

An event trigger notes each DDL in a foreign table, and is enabled `ALWAYS`. The seal's `DROP USER MAPPING` fires it in the branch while the mapping still works. `create` exits 0, and production has a new row.
In the script that server is the parent itself. A trigger that is enabled `REPLICA`, and never fires in the parent, does the same. It takes no fault.

- **Promised** (docs/branches.md): "Foreign servers have no user mappings", "Neither cluster can delete or change the other's data". Journal 441: "Event triggers are off meanwhile".
- **Cause.** branch/seal.rs:15 relies on `session_replication_role=replica`, which turns off only the ordinary ones. Line 73 runs the DDL.
- **Fix.** On 18, `event_triggers=off`. On 15, disable the event triggers in the same transaction and put them back, which fires none.

## W: in a directory that the cluster has left, `branch create` and `backup` give old rows

`branch_from_an_old_directory_is_stale.sh`, 2 of 2.

A cluster in S3 is stopped by `down`, and goes on in another directory from its `cluster.toml`, as docs/restore.md describes for a new machine. A job is left in the old directory.
There `branch create` exits 0 with the rows of the day of the stop, though the bucket has a later epoch and later log. `backup` exits 0 with what the bucket has, and so without the last commits.

- **Promised**: "Without `--at`, it has every commit so far". A backup "holds every commit from before it began".
- **Cause.** branch/create.rs:191 and backup/mod.rs:76 believe the file `stopped`, and never hold it against the bucket. `restore_if_lost` does.
- **Fix.** Believe the note only if the survey's epoch is the file's and its reach is the note's position.

## C: `branch create` panics on a name that is no UTF-8

`branch_aborts_on_a_latin1_name.sh`, 2 attempts of 2 in each of its three cases.

A role or a database named "müller" is made from a LATIN1 database. PostgreSQL keeps those bytes, and gives them unchecked. Every `branch create` then aborts with 134, and the branch stays unfinished.
A foreign server of that name in a SQL_ASCII database fails it with an error. With such a database's name, `usage` panics too, and `verify` fails for the whole cluster (once each).

- **Promised**: a branch is a writable cluster with its parent's data. Other encodings are accepted, and `import` keeps them.
- **Cause.** `Row::get` as `&str` at branch/seal.rs:68 and 89, and usage.rs:79. verify/mod.rs:225 passes the error on.
- **Fix.** Run the seal's statements in a `DO` block, so that no name leaves the server. Read databases' names as bytes, and name one that cannot be reached.

## B: a `cutover` that fails before its line has opened the copy

`failed_cutover_has_opened_the_copy.sh`, `HOW=interrupt` 3 of 3 and `HOW=failover` 2 of 2.

While a query node is silent, the transaction that opens the copy commits and does not return, like a withdrawal of a right. It was still waiting after 20 s, with no word, and the runbook gives 66 s. No role need change.
If the operator interrupts it, or the primary dies, `cutover` fails without `Writers may now use`. So the writers return to the source, as the manual says. But the copy takes writes, so both sides do.
`import --follow` then prints "The copy has been cut over" and follows nothing, and every `cutover` fails. The whole copy must be made anew. Any lost answer to that `COMMIT` would do the same (read).

- **Promised** (docs/migrating.md; P414): "If it fails before that line, the copy stays read-only, and the writers can return to the source". The runbook calls interrupting any command safe. The writers stop "for seconds more".
- **Cause.** crates/tools/import/src/follow/cutover.rs:178 and 54 take an unanswered `COMMIT` for a failed one, and a cutover heeds no signal.
- **Fix.** Say before that `COMMIT` that writers must not return from here on. After an error or a signal, ask the new leader for `is_cut_over`, and go on or say so. Name a silent reader before the stop begins.

## B: once a spare has been used, a restore onto new machines is refused both ways

`restore_onto_new_machines_is_refused_both_ways.sh`, 2 of 2. Its control, `SPARE=no`, passed.

The machines of two safekeepers are lost for good, and new ones are installed under new names, as docs/deploying.md asks. `restore --destroyed` calls that newest file one "from before most safekeepers were replaced",
and asks for the old names "at whatever addresses". `deploy prepare` refuses those: "use a new name". So in a disaster each command sends the operator to the other. By reading, any earlier replacement or restore does the same.

- **Promised** (docs/restore.md): "The cluster goes on with the safekeepers in that file."
- **Cause.** restore/mod.rs:136 cannot tell a newer file from an older one, and does not count `--destroyed`. deploy/applied.rs:56 has retired the old names by then.
- **Fix.** Accept a file that lacks only voters named in `--destroyed`, if its other names have never been members.

## B: a branch of a followed copy stays read-only

`branch_of_a_followed_copy_stays_read_only.sh`, 2 of 2.

A branch is made during `import --follow`, to rehearse the move. Its database is "read-only until tidemark cutover". There `cutover` and `--follow` say that the source's schema has changed, which is untrue, and advise `--abandon`, which refuses.
No command opens it. By reading, so it is for a backup of that time, and for `restore --to` a moment before the cutover. The parent's move is unharmed.

- **Promised** (docs/branches.md): "A branch is a writable cluster". The import's LIMITS.md says only that such a cluster cannot go on with the move.
- **Cause.** The guards are in the data, and only a cutover with a slot removes them. crates/tools/import/src/follow/mod.rs:321 refuses first.
- **Fix.** Record the cluster's mark in `tidemark_import.origin`. Where it is another's, let the seal or `--abandon` remove the guards, and say that the sequences are of the first copy.

## B: a branch that was split cannot be made anew in its directory

`split_branch_leaves_its_directory.sh`, 2 of 2. `branch delete` leaves `reshard.lock`, and the next `create` there is refused as "not empty".
The list at branch/delete.rs:72 lacks the file of reshard.rs:88. Let `ClusterDir` own the one list of its files.

## Smaller

A deployed parent whose `--hba-file` admits only its own network gives a branch that admits nobody, since that listens on loopback (options.rs:301; 2 of 2, no script).
`create` prints a URL that is refused, and `status` says "All is well". `up --hba-file` in the branch mends it.

## What held

No acknowledged commit was lost and no answer was wrong in these. Programs are in `rig/`, and start as those of the earlier report on the operator's tools do.

| Tried | Count |
|---|---|
| `random_commands.py`: chains of branches, copies, backups, backups in the bucket's place, restores, splits, given-up splits and detaches under load, many killed and run again, in S3 and local. Every row on both endpoints, and mostly DuckDB, pyiceberg, `pg_amcheck` and `verify` | 125 steps drawn, 68 checks |
| `restores_beside_spares.py`: spares replace a safekeeper and two pageservers, two voters' disks are lost, and `restore` runs, often killed, by various nodes' files. The survivor was at times the spare | 14 restores |
| `half_split.py`: a branch, a copy, a backup and a restore between steps 4 and 5 of a split, and a branch during the plan | 10 checks |
| `copies_at_marks.py`: branches and copies at positions and times among copied and dropped databases, rewrites, prepared transactions, slots and handovers, on 15 with two shards. On 18 the load met C741 | 10 copies, checked twice |
| A deployed parent: `branch create`, `delete`, `backup` and `restore --to` by a gateway's and by spares' files, before and after spares serve. With TLS beyond loopback, in S3 and with `store-1`, and `detach` | 9 branches |
| Times before the retention, or before a branch's beginning, are refused. A parent with 12,000 roles and mappings is sealed in 6 s | 7 and 1 |
| On S3 at 2 to 5 s a request, under load, a small branch was right. `create` took 536 s and `detach` 229 s, for 21 MB | 1 |

## Leads

- On a slow store one attempt to borrow takes over two minutes, all of it requests in a row. At the peak, merges may replace a layer within each of the 20 attempts.
- `restore --to --dir DEPLOYMENT` is refused for want of a lock, although `backup` and `branch create` take that directory.
- After a `delete` that is killed just after it has closed the branch's register, a branch that is kept or detached can never have branches (read).
- A branch that `up` has finished, as the seal's error advises, stays "unfinished" in the list, which invites its deletion (read).
- A plain `import` whose last `COMMIT` loses its answer fails with the database there, which may be K621.
- A store with versions, and any real size, were not tried.

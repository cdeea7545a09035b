# Changed tests, checked independently

A fault test may be changed only for one as strict. These are the changes from e56d42f9 to cc54789b, judged by someone who made none of them. The verdicts are from reading, unless a run is named.

| Test | Change | Verdict |
|---|---|---|
| quorum `simulation/world.rs` | Split into three files. Roll calls and spares were added | **As strict.** The assertion on `latest` moved unchanged. Patience, ticks and the old storms' seeds are the same, and roll calls are drawn only in a storm of their own |
| `simulation/changes.rs` | Three new scenarios, and helpers made public | **Stricter** |
| chaos `clients/mod.rs` | Replicas' readers. `persist` returns a value | **As strict.** Its patience is the same, and replicas get the last read that query nodes get |
| `scripts/test-queue` | Places are stored, and the scripts joined the queue | **As strict.** All 1,018 tests that were timed at e56d42f9 and still are have the places that they had, by computing both. No new one has more than an untimed test's 8. A script has 1.75 cores |
| `rule_in_pg_hba_keeps_nobody_out` | Rewritten for `--hba-file`, and given a replica and other ports | **Stricter** for what is promised: six ports, eleven cases, a handover and a restart, for one case. `ALTER SYSTEM SET hba_file`, which the old script used, is still refused, and the control on a stock server is gone |
| `role_takes_a_dropped_ones_oid` | A real wrap of the counter, for an edit of `pg_authid`. Autovacuum is off | **Stricter** for a wrap, with three cases for one. **The old case was dropped, and still fails**: the old script was run on cc54789b. It is the known issue K18, which so has no script for a superuser's edit |
| `contrib_extensions_come_over` | Two more cases, and a name that is always required. It leaves out PostGIS and `address_standardizer` | **Stricter.** Those were not installed before. With them the script cannot be set up, as a run showed: it cannot sort the version `2next`. PostGIS has its own script, and `address_standardizer` none |
| `kept_literal_is_read_anew` | Turns autovacuum off before the part in which drivers must be answered | **Eased**, by a setting that is not the default. With the default, a driver's query with `'now'` can be refused, which is B293 and stays open. It is not restored, since it would then fail by chance. No comparison of answers was eased |
| `exactness/one_cut.py` | Expects 2 for 1, in a transaction that a cut crosses | **Stricter.** Both tables must still agree, and now also have the last commit |
| `early::sessions_that_share_a_backend…` | Calls a built-in function for a user's | **As strict.** Every assertion is the same, and the last fails unless the backend is shared. Its planted bug was not run again. A user's function that lies about being immutable is no longer tried here |
| `tests/promises/run.py` | A replica's recovery was probed by a small table, after the scan had been cancelled for 126 s | **Eased, and restored.** All else only adds options |
| `tests/promises/clients.py` | No `COPY` of a rewritten table on a replica | Eased, and restored in 7c714e8e. It has now been run with replicas |
| | DuckDB attaches `@cut` | **Eased**, since nothing then read DuckDB's default warehouse. `--snapshots` does, though not in CI's minute |
| `tests/promises/harsher.py` | Damage stops short of a segment's filler | **As strict.** Otherwise it would mostly hit bytes that nothing reads |
| `one_sided_reset_keeps_locks`, `peer_that_vanishes_before_a_reply_keeps_locks` | The backend's peer is found by its title | **As strict.** It is the same port |

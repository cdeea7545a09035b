# B754: `deploy restart` took the majority away beside a dead spare

**Found by** independent testing of a deployment over time.

**How it showed.** A spare that voted was down. `deploy restart` left it out, and stopped each of the other two voters. Commits stood still twice.

**Cause.** It required the file's members to be up, and passed over any silent spare.

**Fix.** It goes by who is needed. Before each safekeeper, all the roster's voters must be up. A silent safekeeper without a seat is left out, and so is a pageserver whose shard has all its replicas without it.
So a deployment can also be upgraded while spares serve for a lost machine, which was refused. Spares take their turn by role, not last.

**Cost.** One census for each safekeeper.

**Tests.** `tests/regress/commands/restart_goes_on_beside_a_dead_spare.sh`, and `upgrade_beside_spares_in_use.sh`, which needs 6473b158.

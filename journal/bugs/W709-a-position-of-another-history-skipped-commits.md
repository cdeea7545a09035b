# W709: a consumer's position of another history skipped commits

**Found by** independent testing of the change stream.

**How it showed.** After a restore the slot was made again, and the tables were copied anew, as the hint said. The subscriber asked for its old position, and had 102 of 202 rows, with no error.

**Cause.** PostgreSQL passes over all commits before the position that is asked for. Only slots were tied to an epoch, and not positions.

**Fix.** In a restored cluster or a branch, a stream starts only at a position that its slot may have given. Any cluster refuses one beyond its log. See [821](../821-which-positions-a-stream-takes.md).

**Tests.** `stream/slot_made_again_skips_commits` and `stream/position_of_another_history_is_taken`, on 15 and 18.

**Cost.** In such a cluster a stream's start waits for one commit, and skipping ahead on purpose takes `pg_replication_slot_advance`.

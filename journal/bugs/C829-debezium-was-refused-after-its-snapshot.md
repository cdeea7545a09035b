# C829: Debezium was refused after its snapshot

**Found by** independent testing of the fix for W709, which caused it.

**How it showed.** In a branch or a restored cluster, a Debezium that found its slot there took its snapshot, and was then refused for ever.

**Cause.** It starts at what `pg_current_wal_lsn()` said at the snapshot, which the slot has not given.

**Fix.** The primary keeps that function's answers in a table of a million places, and takes a start at exactly one of them.

**Test.** A case of `stream/position_of_another_history_is_taken`, which takes Debezium's steps with `pg_recvlogical`. CI has no Debezium.

**Cost.** Up to 8 MB. A foreign position passes if it equals such an answer to the byte.

**Not chosen.** Letting any call of the function lift the slot's bound, since monitoring calls it all the time.

# W420, W421: an early reply showed a rollback of a prepared transaction, or a `setval`

**Found by** independent testing of [early replies](../388-a-reply-waits-for-what-it-saw.md), before any release had them.

**How it showed.** `ROLLBACK PREPARED` had reached no safekeeper, and others were told at once that they could lock its rows and insert its keys. After a failover it was prepared again, and could commit.
Likewise an `INSERT` was told that it had worked thanks to a `setval` which the failover then took back. In both, that client's own transaction ended with the failover.

**Cause.** The rule followed row versions and catalogs, and took every abort for the same as a loss. A prepared transaction outlives a failover, so its abort is a change like a commit.
That case had been thought of, and wrongly dismissed because the reader's transaction dies too. The promise is about what a client is told. A sequence's state is no row version at all.

**Fix.** Both are announced to all replies, as a change of the catalogs is. `setval` is recognised under any name.

| Considered, not built | Why not |
|---|---|
| A reply that used a sequence needs that page's position | A busy sequence logs every 32 values, so nearly every `INSERT` would wait for the log again |
| Announcing `nextval` too | A gap can always occur, so no answer depends on its commit |

**Tests.** `tests/regress/gateway/reply_shows_a_rollback_that_is_lost.sh` and `count_shows_a_setval_that_is_lost.sh`.

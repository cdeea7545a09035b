# Which positions a stream takes

A consumer gives one number, and PostgreSQL skips all commits before it. After a restore, and in a branch, that number may be of another history (W709).

| Option | Verdict |
|---|---|
| Refuse a start beyond the log's end, as the report suggests | It holds only until the new log has come that far. A subscriber tries again every few seconds, and then gets in |
| Begin each epoch beyond every position of the old one | A restore does not know where the lost log ended, and a branch's parent never ends. Every reader of the log would have to learn gaps |
| Always start at what the slot has confirmed | After each failover a subscriber would get commits twice, and stop at a duplicate key |
| Require a record's end there | Two histories with like loads have many in common |
| Check only a slot's first stream | One look with `pg_recvlogical` would open it for good |
| **Take only what the slot may have given** | Chosen |

The bound is the log's end when the slot's last stream ended, or what is confirmed. It must outlast a failover, since a consumer is often ahead of what it has confirmed.
To log it before each message would cost a commit for each. So one record lifts the bound before a stream begins, and another sets it within a second of its end.

It lies in four bytes of padding in the slot's data, which pageservers keep without reading. So no format changed, and zero, which 6473b158 wrote, means no bound.

Two guesses were wrong. A consumer may rightly start beyond its slot: Debezium does, so the primary's own answers are taken too (C829). And 6473b158 does not write zero over a bound that it has booted with (B831).

The rule is not applied in a cluster's first epoch. There a start ahead of the slot is how a subscriber that was seeded from a branch joins the stream, and that position is the parent's own.
A later position of the branch cannot be told from it. [The limits](../crates/pg/shim/STREAM.md#limits) have that.

# L56: the source took `--follow` for its synchronous standby

**How it showed.** Found by independent testing of the import. With `synchronous_standby_names = '*'` and its standby away, the source acknowledged a commit. After its failover nobody had it.

**Cause.** `pg_recvlogical` reports as flushed whatever it has put into a pipe.

| Option | Outcome |
|---|---|
| Refuse such a source | The setting can change at any time, and a commit is acknowledged before the next look. Nor could those sources move |
| Confirm only what the copy has committed | It takes a replication client of our own. And the copy is made anew after the source's failover, so the commit would still be lost |
| **Confirm nothing** | PostgreSQL never picks a standby that has no flush position |

**Fix.** The reader has `--status-interval=0`, and `wal_sender_timeout=0` so that the source asks for no answer. Its slot then never moves, so about every 30 s it is replaced by a new copy of the slot that does.

**Cost.** The source keeps some 40 s more of its WAL, decodes a little twice, and logs each reconnection. A command that is suspended holds up the source's shutdown until it is ended, where the timeout used to end that after a minute (by reading).

**Test.** `the_reader_confirms_nothing_and_still_lets_the_source_forget`, and the finder's script.

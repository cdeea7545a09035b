# B117: a query hangs when a spill fails

Found by independent testing, which also named the suspect. With 40 MB of room for spills, a query now and then gave neither an answer nor 53100: after 30, 39 and 282 queries.

When a write of DataFusion's `RepartitionExec` fails, its file is neither finished nor given back. The reader waits on that file, and the error is queued behind it.

Stopping the whole statement at any failed write would have mended the sample. But that operator's readers also wait for each other when no write fails. So no plan has it any more.
Groupings deal their own states, and windows use `physical/deal.rs`, which reads all its input before it gives any. Neither has a channel. The same script then ran 836 queries, each of which ended in 53100.

The cost: a window that does not fit in memory writes its rows twice, once dealt and once sorted.

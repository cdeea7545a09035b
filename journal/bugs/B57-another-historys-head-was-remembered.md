# B57: another history's head was remembered

**How it showed.** The store was up for some seconds on another history that had had more uploaders. With the right bucket back, the query node had taken no new cut after two minutes.

**Cause.** Of two heads a node keeps the one of the greater generation, since answers may overtake each other. By reading, the pageserver kept it too, and its sweep took that head's word for what the lake needs.

**Fix.** A head gives way to one with a newer cut, whatever their generations. And a sweep keeps all that either head needs, the one remembered and the one in the bucket.

**Test.** `bucket/exchanges`: `cuts_go_on_once_the_right_bucket_is_back`, which fails on 25df760. The sweep's part has no test of its own.

**Cost.** None while the two heads are the same. If the other history's clock was ahead, the wait lasts until this one's has passed it, or the node restarts.

**Checked independently**, on 9498a74. Under writes to two shards, with a retention of 2 s, the store came up four times on another history that had been started six times. Nothing in that bucket was deleted or replaced.
With the right one back the query node took the next cut at once, and compaction and `verify` succeeded. No commit was lost, also after a restore from the bucket alone. The sweep's part was not tried by itself.

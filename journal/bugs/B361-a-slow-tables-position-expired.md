# B361: a slow table's position expired between two publishers

**Found by** the load of [250 GB](../393-250-gb-on-separate-machines.md), with a retention of two minutes.

**How it showed.** The first shard's uploader began again twice in a minute, because of the store's listing, while the loaded table was minutes behind the cuts. Its position was then no longer retained.
It could not be read fresh, and all 1.45 billion rows were written anew, and imaged again. No answer was wrong.

**Cause.** Retention stops at a cut's own position. A slow table's earlier one was held only by the publisher's process, and by a new one only from the end of its first cut. A lease lasts 15 s.

**Fix.** Each shard's uploader reads those positions from the newest cut, which outlives any process.

**Test.** `pageservers/loads.rs`.

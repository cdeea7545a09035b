# B30: a replica never put back many lost layers beside a busy uploader

**How it showed.** The bucket had lost 40 change layers, and so had the uploader, which went on publishing. The follower had their changes. After two minutes with a store that took 300 ms, it had put back none.

**Cause.** It read the manifest, uploaded a stand-in for each layer, and then claimed the shard on condition that the manifest was still the same. It never was, and the next attempt began from nothing.
The follower's disk stayed the only copy for as long as the load lasted.

**Fix.** The stand-ins are kept, and the claim is made again on the newer manifest, for as long as that is a later one of the same generation. They are of the next generation, which that uploader does not sweep.

**Test.** `pageservers/losses`: `a_replica_stands_in_for_many_layers_beside_a_busy_uploader`, seen to fail before.

**Cost.** None.

**Checked independently**, by its test and by reading, against sweeps, retention, a rival's claim and an exchanged bucket. Nothing was found.

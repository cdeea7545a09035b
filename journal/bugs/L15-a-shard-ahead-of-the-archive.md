# L15: a shard that was ahead of the archive adopted a history that looked the same

**How it showed.** All of these had to hold. The machines came back with their memory. In the time that was undone nothing was committed, a shard other than the first
published a manifest, and the first archived no log so far. The new log then had records of the same lengths. That shard adopted the other history's pages, and a
transaction that committed afterwards had the other's rows (`log/shard_ahead_of_the_archive_looks_alike`).

**Cause.** A fingerprint had no hash of the log, and said little of what follows the last commit. That part was compared with the archived log, and here there was none.

**Fix.** The journal has each record's checksum, and the ledger and the fingerprint have a hash of those since the last commit. So manifests and cuts alike are told apart
by the fingerprint alone, and the comparison with the archive is gone, and with it the trust in another replica's word.

The hash begins again at each commit, whose time stands for all before it. So replicas agree on it whenever each was upgraded: it is unknown from a record that an earlier
version ingested to the next commit, and an unknown one agrees with any. It is a sum, so a replica with an empty disk can check the part that the safekeepers still have.

A random id for each term would not do: machines that come back with their memory go on in the same term. Nor would waiting for the archive: it may be of the other history.

**Tests.** `bucket/forks`: `a_shard_that_was_ahead_of_the_archive_is_told_apart_without_a_commit`, which fails without the fix, and
`an_emptied_pageserver_takes_its_own_history_though_the_last_commit_is_trimmed`, against a false alarm. A unit test in `sealed.rs` reads the earlier format.

**Cost.** Four bytes for each record but a commit, in each shard's layers. The time was not measured. Manifests are of format 3, layers with a journal or a snapshot of format 2, and the lake's
head and cuts of format 4. The feed's protocol is version 6. A snapshot of format 1 that is lost still serves reads when it is made again, but has other bytes, and is named as lost until it expires.

**Checked independently.** An empty replica checked only what was within the retention, and that missed a fork: L16. No false alarm was found. Two shards under transactions that mostly rolled back went through
failovers, crashes, emptied pageservers and query nodes, prepared transactions, compactions and restores, once just after an upgrade from a6a0212. `try-upgrade` passed from 8ccbaf1, rolling and killed, and from
a6a0212, stopped and from the bucket. The unit test passes, and fails if the tail is not compared or the earlier form not read.

# L2: old disks beside a newer bucket lost commits, and the two histories then mixed

**How it showed.** All nodes came back from a snapshot, and the bucket did not. The cluster said that all was well, wrote other
records at the bucket's positions, and then adopted the bucket's layers and cuts: acknowledged rows were replaced by dead ones.

**Cause.** Only pageservers were witnesses, and they had been rolled back too. A manifest or a cut was adopted by its position alone.

**Fix.**

1. *The bucket is a witness.* Each pageserver, once after its start, reads how far the archived log, the manifests and the newest cut reach,
   and says so in its status. No election adopts less. If most voters have not had a leader's whole log since they started, the election
   waits for that word; an ordinary failover does not. `up` fails at once with the cure, and `restore` accepts intact safekeepers that are behind the bucket.
2. *Manifests and cuts carry a fingerprint* of the log: the last record's start and end, the next transaction id, and the last commit's time in
   microseconds. A replica compares it with its own ledger before it adopts or claims a manifest. A cursor carries it too, so the feed
   refuses to go on from another history's cut. `latest` refuses a position beyond the committed log. An uploader reads the manifest
   before it archives log, and `down` archives none in such a bucket.

A term was considered and is no use: both histories elect the same next one. A running hash would need four bytes for each record in every layer.

**What is left.** All of these need a rollback that 1 does not catch, such as one with the machines' memory.

- Two logs with the same record boundaries and next id, and no commit in either since they parted, have one fingerprint.
- A pageserver with an empty disk has no ledger to compare. It loads the other history, and stops only if the next record does not follow on.
- `available` and a position that is exactly a cut's may answer from the other history's cut, unmixed.
- The row store goes on committing, with a problem in the status, so that it can be dumped.

**Tests.** `bucket/old_disks`: `a_snapshot_of_all_nodes_is_refused_and_a_restore_keeps_what_the_bucket_has`, `a_bucket_of_another_history_is_never_adopted`, and
`a_failover_does_not_wait_for_the_store_though_no_pageserver_has_read_it`, which keeps what held.

**Cost.** A cluster that was stopped altogether does not start while the store is away, and starts one round of requests later. Each upload of log
waits for one more request. Each replica replays the journal up to each manifest. None of that was measured. The feed's protocol is version 3, so during
an upgrade a query node refuses `latest` from when the pageservers have been restarted until it is. Manifests and cuts of earlier versions have no fingerprint, and are taken on trust.

**Checked independently.** A pageserver listed the archived log only once. One that had been cut off since vouched for a bucket that had gone on, and old disks
elected a primary: `a_pageserver_that_read_the_bucket_long_ago_reads_it_again`. Now an election that needs the bucket's word asks the pageservers to look again,
unless they have in the last 3 s. That costs a round of requests after most safekeepers have restarted.

**Checked independently, again.**

- If the store was silent for 4 s, any pageserver's earlier look counted, and old disks elected a primary. Now earlier looks count only if *every* pageserver answers with one:
  only they add to the bucket, and each has read whatever it added since. The test above now starts the store late. The cost: with most safekeepers restarted, no leader, the store away
  *and* a pageserver down or restarted, nobody is elected until the store is back. An ordinary failover asks no more than it did.
- A look now outlasts the request for it, or a slow store would never be heard: `a_store_that_is_slower_than_the_request_to_look_is_still_heard`.
- When only a cut was ahead of old disks, a `restore` that was cut short had rewound it, and the next said that nothing is lost, though the old epoch was fenced. Now a later epoch
  in a manifest or in the record of restores is reason enough: `a_restore_over_old_disks_can_be_run_again_after_it_has_rewound_the_cuts`. It puts back what a finished restore wrote last, and kills none.
- `a_bucket_of_another_history_is_never_adopted` fails on a6a0212.

**Checked independently, a third time.** With a `cluster.toml` of epoch 0 put back over whole disks of epoch 1, running, or stopped and ahead of the bucket, `restore` refused and no row was lost.
The test of an election without the store now keeps both pageservers up. The case that it dropped is a refusal in `a_pageserver_that_read_the_bucket_long_ago_reads_it_again`.
Since S9's fix, `a_bucket_of_another_history_is_never_adopted` failed every time, at its login to a query node that has never been current. It now logs in with the cluster's secret, and requires the same.

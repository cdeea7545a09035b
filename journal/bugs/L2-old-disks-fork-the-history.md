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

A term was considered and is no use: both histories elect the same next one.

**What was left, and is mended.** All of these need a rollback that 1 does not catch, such as one with the machines' memory. Each was real. The tests are in `bucket/forks`, and fail on 8ccbaf1.

| Hole | Mend | Test |
|---|---|---|
| An emptied pageserver loaded the other history, served it, and claimed its manifest | It first compares the fingerprint with the safekeepers' log, and until then neither serves, ingests, claims nor trims. A file beside its catalog carries that over a restart | `an_emptied_pageserver_takes_no_other_history_…`, twice |
| Two logs with the same record boundaries, and no commit since they parted, had one fingerprint. A prepared transaction then committed the other's row (`log/histories_without_a_commit_look_alike`) | The fingerprint has a hash of the records since the last commit (L15) | `histories_that_have_not_committed_since_they_parted_are_told_apart` |
| `available`, and a cut's very position, answered from the other history | A cut that the node's own steps have not reached is compared with the log first. If it differs, every read is refused | `available_is_not_answered_from_another_historys_cut` |
| The row store went on committing | Primaries ask the pageservers twice a second, and refuse to commit or prepare a write, with 25006. Reads and dumps go on, and so do writes once the right bucket is back. An uploader now looks every 5 s | `nothing_is_committed_beside_another_historys_bucket` |

That costs an uploader one request in 5 s, and a primary a status from each pageserver twice a second. A rebuilt replica reads up to 256 MB of the safekeepers' log, usually under 16.
A query node that starts while no pageserver answers waits 1 s for the comparison. None of that was measured.

**What is left.**

- Commits are taken from the rollback until a pageserver has read the manifest: about 2 s, 6 with one replica, and for as long as the store is away. Machines that come back with their memory are in a state
  in which they once did commit, and the bucket is all that differs. Only a commit that waited for the store could tell.
- For the same reason a query node reads a cut on trust while neither a pageserver nor the safekeepers can say anything about it. So does a rebuilt replica that was restarted
  before it had compared, for as long as no safekeeper answers it. Never serving was tried first, and broke `after_a_checkpoint_the_bucket_alone_holds_everything`.
- A waiting primary does not forget how far another bucket reached. If that one was mounted by mistake, restart the primaries.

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

**Checked independently, for false alarms.** None was found. Two shards with a retention of 10 s, under transactions that mostly roll back, went several times through: an emptied pageserver, all of them emptied without the
record of restores, a lost manifest, a failover without the store, a crash of the safekeepers or of all, a restore, and a start from the bucket alone. With L15's fix that was repeated after a rolling upgrade, and with a slow store. No log and no client spoke of another history. By reading, one
was possible: without the record of restores, runs that a restore had given up were compared with the log. L15's fix has removed that comparison. The mends above changed no earlier test.

**Checked independently, among [mixed faults](L3-lost-manifest-restores-nothing.md).** All nodes were put back from a snapshot, also after earlier restores, and so were some pageservers with one safekeeper. That held. An idle uploader did change another history's bucket: [L20](L20-an-idle-uploader-in-another-bucket.md).

# L23: the bucket is exchanged under a request

**Mended for the uploader's log and notes. Mended for deletions in the local store. In others, [a restore takes them back](../91-deleting-only-what-can-be-undeleted.md), which came after the rest of this entry.** It is what is left of [L21](L21-a-change-that-was-under-way.md).

**How it showed.** `storage/bucket_is_exchanged_under_a_request` renames the directory of a running store of 3 s, after the uploader has looked at the manifest. The other history got the run of log that followed.
`storage/bucket_is_exchanged_under_a_deletion` does so with an older copy, which loses a run. Either can happen too if the uploader is paused between the look and the request.

**Cause.** The look and the change are two requests, and nothing tied the second to the bucket that answered the first.

**Fix.** A run or a note is put under a random name, `pages/N/staged/…`. Then comes the look, and then a copy to its own name (`remote/own.rs`). Another bucket lacks the source, so the copy fails there, and the uploader's turn ends.
The staged object is deleted at once, or else by the next sweep. A run gives up its memory once it is staged, so four are being sent at all times, as before L21.

| Thought of, and not built | Why not |
|---|---|
| Readers ignore a run whose writer the manifest does not know | A fork of a running cluster's copy knows the writer too. And it changes the format, and what a restore reaches |
| A conditional put over a placeholder | Every reader of `log/` would have to know placeholders, and a sweep could delete one that has since been filled |
| The writer looks again, and takes its run back | It may die first, or have replaced the other's run of that name. And the deletion may reach the right bucket |
| An upload in parts | Its leavings are in no listing, and the local store's uploads outlive an exchange |

**Tests.** `bucket/exchanges`: `log_that_is_on_its_way_does_not_reach_the_next_bucket` fails with a plain put in place of the copy. `what_a_killed_uploader_had_staged_is_swept` fails without the sweep.
The first script fails on 9498a74 and passes now.
On an overloaded machine, three older tests failed with it. `bucket/cache`'s `a_disk_a_third_…` and `pageservers/damage`'s `a_damaged_layer_that_is_not_published_…` failed there without it too.
`pageservers/uploads`' `a_stalled_store_…` counted too many layers in one of two runs, and in neither of two without it. That test and `damage`'s were [wrong](../tests-that-failed-by-chance-nodes.md), and have been replaced.

**Cost.** A copy and a deletion for each run and note, and a listing for each sweep. A round waits for the look and the copy after its last run: two requests, and with `--store s3://…` the reads of the deed around the copy.
A bucket that keeps versions keeps the log twice. No format changes, but an older version does not sweep `staged/`.
A backlog of 745 MB reached a store of 2 to 5 s at 18 MB/s, and at 10 before the fix. That is one run each, with the least memory and so runs of 16 MB. Kestrel's peak is 16 MB/s, and by default runs are eight times as large.
Kestrel's job itself was not run, nor anything on real S3. By reading, if S3 fails a copy after it has answered 200 and the client misses that, the run is put back before any trimming, as a lost one is.

**Checked independently.** The local store read a copy's source and then wrote by path, so a directory that was exchanged during the copy still got the log.
It now keeps to the directory that it opened. `store/tests/s3.rs`'s `a_copy_does_not_reach_a_directory_that_never_had_its_source` fails without that. This mend was checked independently, by reading alone, and no fault was found.
The directory stays open until the copy is synced, and the lock is still the bucket's one lock. Its test cannot fail by chance, but shows nothing if the copy ends before the exchange.
`what_a_killed_uploader_had_staged_is_swept` now kills the node that it used to stop, with the same assertions, which is as strict.

- Twice, under writes and with a fifth of the requests failing, a run was held between the look and the copy, six times. The uploader was killed, or paused until the other had taken over, or the store was killed, or the staged object removed.
  Each time uploads went on, and `checkpoint --compact` left nothing staged. After `down --now` with a run staged, the bucket alone restored every acknowledged row, once with 9498a74, which ignores the leftovers. `verify` was run in the second, and agreed.
- By reading: a sweep lists before it looks, so a deposed uploader deletes nothing of its successor's. a6a0212's store can copy, and its sweep takes nothing in `staged/` for a layer. A run is about 128 MB at most, and S3 copies 5 GB.
  The client takes `InternalError` or `SlowDown` in a copy's 200 for a failure. The local store syncs a copy as it does a put.
- On a store of 2 to 5 s, `checkpoint --compact` after a backlog of 70 MB took 138 s, and 108 s on 9498a74. That is one run each, at different loads.
- Not run: a6a0212 itself, real S3, runs of the largest size.

**What is left, by reading.**

- Two exchanges within three requests, so that the other bucket gets the put and the copy, and the right one the look. Or a copy of the bucket that was taken while the run was staged, and has become another history before the uploader goes on.
- The writes of `down` and `restore` ([L22](L22-commands-added-to-another-log.md)), and that of a lost `epochs/restores`, are not staged.

**Deletions: the fix.** An older copy has the same object under the same key and, on S3, the same tag. So the condition must be on another object.
Before the look, the uploader stages an empty one, the witness. Each request to delete has one more key, `WITNESS.only-if-present-v1`, and the local store deletes only while it has the witness.
It checks and deletes through one open directory. Each attempt has a new witness. A copy that has it was taken after the garbage was found, so that is garbage there too.
The condition can only keep a deletion from happening, and no real name ever holds anything but its object.

**Deletions: tests.** `bucket/exchanges`' `deletions_that_are_on_their_way_do_not_reach_an_older_copy`, with more keys than a request takes, the store's `a_deletion_that_names_a_witness_needs_it`, and the second script.
All three fail with a store that ignores the condition, as an older one does. A cluster of a6a0212 was upgraded, and killed with a witness staged. `up` and `restore` each gave all rows, the views agreed, and the witness was swept.
Of the 120 tests of `bucket`, 119 passed on an overloaded machine. `a_disk_a_third_…` failed there again, with no page rebuilt.

**Deletions: checked independently,** by reading alone. No way to lose an object was found. Each request begins with the witness, and no sweep of the same uploader takes one that is in use.
Only the check and the unlinking go through the open directory. Opening the object, removing empty directories and the sync still go by path.
So an exchange at that instant can leave garbage for a later sweep, remove an empty directory of the other bucket, or stop the store because it has no directory to sync, as it can during a put.

**Deletions: checked independently** again, by running each case once. Garbage of 999, 1,000, 1,998 and 12,500 objects was all deleted. So were 3,000 with 30% of the requests failing,
3,000 on a store of 2 to 5 s, and 2,500 by a6a0212's store, with `mark` taken out of its configuration. No witness was left. An idle cluster swept and deleted exactly as much as on 9498a74, and then came to rest.

One cost was found. A store that can make no file deletes nothing, since it cannot take the witness: with no inode free, garbage stayed that 9498a74 deleted. With no block free on tmpfs, the witness was taken.
But the [note](L3-lost-manifest-restores-nothing.md) comes first and needs a block, so a full disk stopped sweeps before this fix too. The status says that the store is failing, and deletion goes on by itself once there is room.

**Deletions: cost.** With the local store, an empty put and its deletion for each attempt at up to 10,000 objects. A request takes 999 of them. The ending is a new part of that store's protocol.
A minute of Kestrel's job at 200 writes a second, with a retention of 5 s, deleted 121 objects in 10 sweeps, and the store had 1,454 requests in all. No answer was wrong. One check failed, since its position had expired.

**Deletions: what is open.**

- A store outside the cluster gets no witness, since S3 has no condition on another key. `storage/outside_bucket_is_exchanged_under_a_deletion` shows it.
- By reading, two exchanges within three requests, as above.

For S3 one could copy a staged tombstone over the object, and delete on condition of its tag. That was not built. What a crash would leave was made by hand, for 35 swept objects, on 9498a74.
With the last manifest, `restore` and `up` gave all rows. With an earlier one, the tombstones got past the check that all it names is there, and only the note of expired log made `restore` refuse.
So every listing would first have to learn of tombstones. Besides, `object_store` has no conditional deletion, each object would take a copy of its own, and a store that ignores the condition gains nothing.

**A copy that is written over the directory** leaves the witness in place, and lost a run (found by independent testing). `storage/bucket_is_overwritten_under_a_deletion` fails on dedc42e, and passes now.

| Option | |
|---|---|
| Delete no file whose change time is after the witness's | Built. No copy can set that time. It is not enough: `rsync` passes over a file that is the same in both, and garbage is just that |
| Refuse the request if the manifest's change time is after the witness's, and is not one that the store gave it | Built too. Every copy of another state must write the manifest |
| A condition on the manifest's tag | The uploader writes manifests beside its sweeps, so on a slow store no deletion would ever get through |
| Keep deleted objects, as a versioned bucket does | It alone would cover a slow copy, but for no longer than the garbage is kept, and a local disk would hold all of that |

A change time in the future is ignored, or a clock that was set back would stop all deletion. Test: the store's `a_deletion_spares_a_copy_that_was_written_over_the_directory`.
All of a deletion now goes through one open directory, as a copy does.

A copy is no single step. Until it has reached the manifest, the bucket is still the running cluster's, which goes on writing and sweeping there.
Such a sweep has left its notes, and by reading `restore` then refuses the older manifest ([L3](L3-lost-manifest-restores-nothing.md)). The copy's source is untouched.

**What avoids it.** Stop the cluster before its bucket is exchanged. A store that is only restarted on another bucket fails the requests that are under way, and L21's fix covers those.

## Two exchanges, and the commands' log

**Found by** reading, as above. `storage/bucket_is_exchanged_twice_under_a_write` shows both on 1669b5b: its store sends the writes of log to another history, and answers each look from the right one.

**Cause.** The copy was tied to the put, and neither to the look. `down` and `restore` did not stage at all.

**Fix.** Beside the look goes one listing, from the manifest's name on. It must show the staged object, and the manifest with the tag that the look accepted (`remote/staged.rs`). Only one bucket has that object, so the number of exchanges no longer matters.
A deletion's witness is checked likewise, and the local store lists through one open directory. `down` and `restore` stage their log in the same way. Their look is the comparison with the safekeepers' log, and the bucket must still reach where their log begins.

**Cost.** A listing for each run, note and witness, beside the look. `down` makes three or four more requests in a row: it took 33 s on a store of 2 to 5 s, in one run. It now waits 90 s for the store, not 30. No format changes.

**Still open.**

- A deletion that is on its way reaches whichever outside bucket has the address. S3 has no condition on another key, and an older copy has the same key and tag, so no request can tell them apart. The versions keep the object, and a restore takes it back.
  `storage/deletion_reaches_an_exchanged_bucket_with_versions` is the expected failure.
- By reading, a command's comparison is several requests, and only its manifest is tied to the listing. And a copy that is taken while an object is staged has that object too.

## The record of a restore

`restore`'s last write, `epochs/restores`, could reach a bucket that was exchanged since its last request, and end that one's epoch. It cannot be staged: it must be conditional against a rival restore, and S3's copy cannot be.

**Fix.** The record is first written as it is, with a random number after it, which every release's reader passes over. That does no harm in any bucket. It is read back beside the manifest that the restore has just written.
The real write is then conditional on that version, which no other bucket has.

**Cost.** A restore makes two more requests in a row. One that is cut short can leave a record of no restores, and so can an exchange in the other bucket. Of two restores at once both may fail, and one must be run again.

**Left, by reading.** The two reads are not one request. So a store that sends both writes and the record's read to the other bucket, and the manifest's read between them to the right one, still gets through.

**Tests.** `storage/restores_record_reaches_an_exchanged_bucket` fails on 0d2f2c1. It forbade any write of that key in the other bucket. It now forbids one that names a restore, and requires that the restore can be run again.
`a_restore_can_be_killed_at_each_step` kills it after each of the two writes.

# Deleting only what can be undeleted

**Problem.** [L23](bugs/L23-an-exchange-under-a-request.md): a deletion that is on its way reaches an older copy of the bucket, which still needs the object. S3 has no condition on another key.
Independent review showed, on a store with versions, that removing three delete markers made such a copy whole.

**Decision.** An outside bucket must keep versions. No cluster is made without, and one that exists deletes nothing, not even what it has staged. `restore` undeletes.

**How to know that versions are kept.**

| Option | For | Against |
|---|---|---|
| `GET ?versioning` (chosen) | Only reads, so it goes beside the first look at a new bucket, and a refusal leaves nothing behind | One more permission. `object_store` lacks it, so it is signed with that library's `AwsAuthorizer` |
| The version id in a write's answer | No permission, and proof rather than a setting | It needs a write. Before the deed that is one more request in series, and after it a refusal leaves a deed that keeps the next `up` out |

The uploader asks before it claims the shard, before each deletion, and every 5 s for the status. The problem comes last there, since it lasts and would hide the others.

**The local store as an outside one.** Many tests, and any trial, give one cluster's store to another as `--store s3://…`. Teaching it versions would have ended "an object is a plain file".
It has something stronger, the witness, which was sent only if the *configuration* said that the store was local. Now the store says so in its answer about versions.
So `storage/outside_bucket_is_exchanged_under_a_deletion` passes as it was written, by prevention. It says nothing of S3: `bucket/outside`'s `a_restore_undeletes_what_it_needs` does.

**What to undelete.** Not everything: in a busy bucket most hidden objects are garbage, and an old manifest would give up later commits.

- What the manifests name, and whatever else the survey reads, such as their lists.
- Of the lake, what the sweep's own rule (`Kept`) would have kept.
- Runs of log that fill a gap, or lead on from the end. **No manifest names the last ones**, so without this a restore would quietly reach less. A hidden run that overlaps the one before must have the same bytes there,
  because a bucket that was taken back to a backup hides another history's runs.

The first plan was to undelete and then survey. But a dry run must see the same and change nothing. So the survey reads through a view in which those objects are there, by their version ids,
and markers are removed only after every check has passed. `restore --to` reads its source through the same view, and removes none.

**Limits.** A copy made by a tool that takes no versions must have versioning on before it is put in place. Versions that have expired are gone. Only `restore` undeletes: a running
cluster still puts lost objects back from its disks. The survey lists every version under the prefix, which has not been timed at size.

**Shown.** The project's test hides every layer, run, cut and table's file of a stopped cluster on SeaweedFS, with one commit that only the last run has. The restore gives all rows on both endpoints, and `verify` agrees.
The review's trial of a real exchange, on moto, was run again without its own removal of the markers. The restore gave its row. That time the deletion had hidden only a run from before the oldest position, which stays hidden.

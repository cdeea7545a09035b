# Backups

**Problem.** The manual said how to restore a backup, and not how to take one. Independent testing copied a running cluster's bucket as sync tools do, and the copy could not be restored:
its manifest was newer than its listing ([W56](bugs/W56-a-dry-run-passes-a-broken-backup.md)).

**Decision.** A backup has the bucket's own objects under their own names, and one index, `backup.json`. Objects never change, so "incremental" is a difference of names.

| Option | Why not |
|---|---|
| `restore --to` into the destination, with no cluster started | It cuts the log into new runs and drops the history, so little of one backup would serve the next, and none could go back to before a mistake |
| A plain image of the bucket, manifests last | Several shards' manifests cannot be replaced at once. And if the source's log has expired since the last backup, the new runs leave a gap, which makes `restore` refuse the old manifests. An interrupted backup would spoil the last good one |
| The index alone, with the manifests only inside it | Then a backup could not take the bucket's place, which is the way back for a deployment that keeps its addresses. So they are also written beside it, after it |
| The cuts too | Iceberg's metadata has the bucket's URL. Tables' images are copied anyway, as the pages stand on them, so the first cut mostly writes metadata |
| Several generations in one destination | It needs counting of references and a policy. The retention already gives every position of a day, and two destinations give more |

**The order.** List the destination. Wait for a checkpoint. Hold the oldest position. Survey. Copy, checking each object's checksum, and syncing it or reading it back. Rehearse a restore from the new index.
Replace the index, by a conditional write or under the directory's lock. Delete what the first listing had and the index lacks. That listing comes first, so it has nothing that a later backup could need.

The hold is only a help. If an object has expired all the same, the backup surveys again and keeps what it has. The same object lost twice is a real loss, and an error.

**A backup deletes, so it is careful where.** It refuses a destination that has anything else, another cluster's backup, a backup that has become a live bucket, and one with commits that the cluster has
since given up. In the last case the backup may be the only copy of those, and a nightly job would have replaced it.

**Secrets.** The first sketch put `cluster.toml` in the backup. That would give whoever reads backups the live cluster. The index has the settings alone, and the first `up` of a restored cluster gives the
superuser a new password, as `reset-password` does.

**Limits, and next.** Objects pass through the command's memory, 16 at a time, and one that goes to a bucket crosses three times. At terabytes, copies within the store and work by stripes are the next step.
An object that the index lists is known by its size, so only `restore --from --dry-run` finds rot, and only in what that position needs. `restore --from` makes a cluster on one machine.

**What failed.** On a mock that misbehaves in all of S3's documented ways at once, the second backup ended with an error: the store had deleted only some keys of a request, which the client does not repeat. `delete_all` does.

**Found by independent testing.** Each is in `bucket/backups`.

| Fault | Fix |
|---|---|
| Nodes that refused an old configuration were taken for stopped, and the backup lacked the last commits | The census of [L32](bugs/L32-a-refusal-was-taken-for-silence.md) comes first |
| A run that the bucket had lost made the backup drop its own copy, and all earlier runs | It keeps every run that it has, until that expires |
| Two returns to one backup make two histories with the same epoch and positions, and the second replaced the first's backup | The log is compared where the backup ends. Once that has expired in the bucket, [a receipt](bugs/L34-another-history-replaced-a-backup.md) tells |
| In a bucket with versions that was emptied for a backup, `restore` undeleted the later log, and with it the mistake | Log beyond the manifest comes back only if it was deleted after the manifest was written, by the store's clock. The price: a pageserver that claims an older copy after a stray deletion hides that deletion, though then it also archives that log again if its safekeepers have it |

# L455: a restore believed a short listing

**Found by** examining B364, a nuisance of the run at 250 GB.

**How it showed.** On SeaweedFS 4.18, with 1,100 delete markers under `log/`, two safekeepers and the pageserver lost their disks. `restore` said that it would reach 0/20013E8 with the third's log, then "Restored to 0/2001348", and exited with 0.
An acknowledged row was gone.

**Cause.** It copied that log to the bucket, listed the bucket again, and went on from what the listing showed. The store had listed nothing after the markers.

**Fix.** [That store's listings are completed from its versions](../455-listings-that-end-too-soon.md). And on any store, a restore fails before it begins an epoch if the bucket does not show the log that it has just saved.

**Test.** `bucket/outside.rs`, on SeaweedFS itself.

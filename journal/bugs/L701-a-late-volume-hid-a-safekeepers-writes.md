# L701: a volume that was mounted late hid a safekeeper's writes

**Found by** independent testing of what the code assumes of systemd.

**How it showed.** A safekeeper with a volume at `DATA/NAME` started on the bare mount point, and rejoined. Then the volume came, and `status` said that all was well.
After three such reboots in turn, up to 20 acknowledged commits were on no volume.

**Cause.** The node kept `progress` and its newest segment open, and reached all else by path. So after the mount it wrote to two directories at once.
The unit waited only for the mounts at and above `DATA`.

**Fix.** A path stands for a directory only at the moment that it is opened.

- `node::pinned::PinnedPath` opens every file through the directory's descriptor, and shows it by its name. The safekeeper's files take no other type.
- After each sync, and before its answer, a safekeeper looks that its path still leads to the locked directory and to its `lock`. Otherwise it ends. The next start finds a disk that has gone back, which the quorum already handles.
- The local store locks the first directory that has the cluster's deed, and looks before and after each request. It ends if a copy takes that one's place. On a bare mount point it still answers 403 and waits, as the runbook says.
- Every other role ends within 100 ms of finding another directory at its path. Those hold only caches, whose bytes are checked, so they still open files by path.
- A unit waits for `DATA/NAME`, and the store's for `DATA/bucket` too.

**Tests.** `log/late_volume_hides_a_safekeepers_writes`. With the new units its first form skips the late volume, so the case `UNIT=ignored` keeps that.
`log/node_goes_on_in_a_replaced_directory` uses real mounts, for each role. In `pageserver/bucket_is_exchanged_under_a_request` the store now ends, so a supervisor was added.

**Cost.** Four `stat` calls for each group of commits, and a longer path for each `open`. Neither was measured. Under `tidemark up` nothing starts a node that has ended so.

**Not chosen.** The unit alone mends nothing under another supervisor. A periodic look alone would let a safekeeper acknowledge commits until the next one.
`openat` for each call would have meant rewriting every use of `std::fs`, where `/proc/self/fd` leaves them as they are.

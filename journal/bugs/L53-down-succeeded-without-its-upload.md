# L53: `down` succeeded without its upload

**Found by** independent testing of the known issues, where it was B136.

**How it showed.** With the store stalled, `down` printed a warning and exited with 0. A second one exited with 0 and no warning. A script that then gave up the disks lost acknowledged commits.

**Cause.** The status said that the processes had ended, and the manual let it stand for "the bucket has everything".

**Fix.** `down` still stops everything. It exits with 0 only if the note of a clean stop is there, whichever run wrote it. `--now` promises nothing, as before.

**Option not taken.** A second `down` that starts the safekeepers and the store itself to finish the upload. That is a second way to start a cluster, and `up` and then `down` do the same.

**Cost.** `down` fails on a cluster that had crashed or was stopped with `--now`, and after an interrupted `down` that had not written its note. A script that only cleans up needs `--now`.

**Test.** `tests/bugs/admitted/down_succeeds_without_its_upload.sh`, which first showed it. The suite had been stopping clusters that could not upload, and taking the 0:
with paused nodes, wiped or old disks, no store, and another history's bucket. Those tests now require the failure, through `down_unsaved`. One requires it of a second `down` too.

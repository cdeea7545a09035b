# L73: a manifest that is put back gives up later commits

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** After a stray deletion, the manifest was put back by `CopyObject`. `restore` exited 0 with 1 row of 100. Removing the delete marker gives all 100.

**Cause, by reading.** `restore/undelete.rs` goes by the time of the manifest's newest version.

**Open.** No fix has been tried. One to try: go by the oldest version with the same ETag, or refuse while hidden log leads on.

**Test.** `tests/bugs/tools/manifest_that_is_put_back_gives_up_later_commits.sh`, expected to fail.

# L67: copies of a format that is not read

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** `restore --to` of a cluster of 47bbd8f, and `backup` beside a slow store, exited 0. The copy's tables could not be read.

**Cause.** Only the look at the lake's head before a start knew the format. `restore --to` did not take it, and `backup` went on if it timed out.

**Fix.** Both check the survey that they copy from, and fail if the store does. A backup has no head, so the oldest table image is parsed too, which also covers `restore --from`.

That format has since got a migration, so these copies are now made, and have their rows.

**Cost.** Two reads.

**Test.** `admitted/backup_skips_its_check_of_the_format.sh` and `operator/restore_to_copies_a_format_that_it_cannot_read.sh`, in `tests/bugs`. Both failed before the fix, and so does `tools/copies_of_a_later_format_are_refused.sh`, which tests the refusal.

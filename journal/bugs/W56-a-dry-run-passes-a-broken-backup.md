# W56: `restore --dry-run` passes a bucket that cannot be restored

Found by independent review.

**How it showed.** On a sync tool's copy of a running cluster's bucket, the dry run named a position, and the restore failed for a missing layer.

**Cause.** The dry run returned after the survey. The checks were spread through the restore, between its writes.

**Fix.** `Survey::plan` makes every check and gives what is to be written. A dry run ends after it, so the two cannot drift apart. With `--to` or `--from`, a dry run is the copy itself, to nowhere, and checks the destination.

Gathering the checks showed three that came too late or never:

- The log that the safekeepers begin with was first read after the new epoch had been recorded.
- The lake's head was first read after the manifests had been replaced.
- Nothing looked for the other layers, so a restore succeeded with tables that could not be read. And `--to` copied a damaged layer as it was.

Refusing every missing layer would keep a whole database down for a file that only the past needs, or that a pageserver makes again. So a restore refuses only if the newest pages need it, the bucket cannot make it again, and no pageserver's
directory is at hand. Others are named. `--accept-losses` is off by default since it gives a database with unreadable pages: use it when the object is gone for good, or is on a pageserver elsewhere.

**A slip.** To rehearse a survivor's log, the dry run adds a run for it. It added an empty one where there was none, so a bucket that had lost all its log looked as if that led on, and only the restore refused.
`a_restore_does_not_go_back_to_a_first_manifest_whose_log_has_expired` showed it, once a restore wrote something between the two.

**Test.** `bucket/dry_runs`, with a missing and a damaged layer, a missing image and a damaged run, in place and with `--to`.

**Damaged layers.** A restore in place only listed the layers that it did not need itself, and so passed a damaged one. It now [reads those that the newest pages need](B155-checks-that-passed.md).
Test: `tests/bugs/admitted/checks_pass_what_cannot_be_restored.sh`, with `CASE=layer`.

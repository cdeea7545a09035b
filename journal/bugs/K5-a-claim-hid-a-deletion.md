# K5: a claim of the manifest hid a stray deletion

**Found by** reading, as [the price of a rule](../92-backups.md).

**How it showed.** `log/` was deleted in a versioned bucket, and a pageserver then claimed the manifest. `restore` exited 0 without the last commits.

**Cause.** Log that was deleted before the manifest's last write counted as given up on purpose.

**Fix.** That of [L71](L71-a-prefixs-last-tenant.md): the manifest's age no longer counts.

**Test.** `tests/bugs/tools/claimed_manifest_hides_a_deletion.sh`.

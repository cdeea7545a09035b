# L73: a manifest that is put back gives up later commits

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** After a stray deletion, the manifest was put back by `CopyObject`. `restore` exited 0 with 1 row of 100. Removing the delete marker gives all 100.

**Cause.** `restore/undelete.rs` goes by the time of the manifest's newest version.

**Fix.** The manifest's age no longer counts. It stood for "the bucket was emptied for a backup", which `backup.json` now says itself. See [L71](L71-a-prefixs-last-tenant.md) for the rule.

**Considered.** The oldest version with the same ETag. It leaves [K5](K5-a-claim-hid-a-deletion.md), and with KMS a copy has another ETag.

**Cost.** A bucket that is emptied for a plain copy of itself looks like a stray deletion, so its later log comes back.

**Test.** `tests/bugs/tools/manifest_that_is_put_back_gives_up_later_commits.sh`. It failed before the fix.

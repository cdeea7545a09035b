# B270: `cutover` fails if an extension's member has passed to a new role, or from a dropped one, since the first copy

**Found by** independent testing of the import's fixes.

**What happens.** After `REASSIGN OWNED` at the source it fails with `role "made_new" does not exist`, or with `role "dropped_old" cannot be dropped`. `LIMITS.md` says that it makes and drops such roles. The copy stays read-only.

**Cause.** `undumped::copy` (`follow/cutover.rs:83`) now changes members' owners before the roles are made, and after `check_rights` (`:60`) has tried to drop them.

**Fix.** The copying of members' owners, which no release had, was undone. That opens [B256](B256-an-extension-of-a-former-superuser.md) and that part of [L83](L83-import-leaves-a-table-behind.md) again.

**Test.** `tests/bugs/import/cutover_fails_on_a_members_new_or_dropped_owner.sh`, which fails on cba823a5. 2422e60 does not show it.

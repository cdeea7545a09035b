# S42: `import` resets an altered policy, default, check or trigger of an extension's table

**Found by** independent testing of the fix of [S41](S41-an-extensions-view-loses-an-option.md).

**How it shows.** After `ALTER POLICY` or `DROP POLICY` on an extension's table, the import exits 0, and a role reads rows in the copy that the source hides. A changed default, a check that was replaced under its name, and a disabled trigger are reset too. 2422e60 has it too.

**Cause.** No dump has them. `members.rs` listed what hangs on a member by its name alone, and did not look for what only the copy has.

**Fix.** With the same versions on both sides, every such part's definition is compared, and one that only the copy has is named. A policy, and a trigger or rule that is disabled, are compared with any versions.
Other parts of another version are what is left of [L83](L83-import-leaves-a-table-behind.md). `pg_upgrade` moves casts to `text` within an expression, so those are left out.

**What failed.** The first version refused every `cutover` with an extension's table, for the trigger that keeps writers out of the copy.

**Cost.** An extension whose update changes a policy must be updated at the source first.

**Test.** `tests/bugs/import/extensions_policy_is_reset.sh`. The five cases in which it was found fail at 2fa8cb0.

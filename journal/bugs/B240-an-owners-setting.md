# B240: `import` refuses an owner that has its own value of an application's setting which a policy reads

**Found by** independent testing of the import's fixes.

**Cause.** W125's fix takes the role's value for one that hides the server's, though the server has none (`by_name` in `settings.rs`).

**Fix.** The import asks whether the server has a value at all. No view tells a role that, but an application's setting keeps the spelling of whoever set it first, and `SHOW` has that as its column's name.
The server comes first, then a login's options, then the role. So two logins give the name in lower and in upper case. If each gets its own spelling back, the server has no value, and nothing is hidden.
Any other outcome, such as a proxy that drops the options, is refused as before.

| Option | Why not |
|---|---|
| Undo that part of W125's fix | Other roles would silently lose the server's value |
| Refuse only if another role can log in | A superuser always can, and nearly every source has a second role |

**Cost.** Two more logins for each such setting.

**Tests.** `tests/bugs/schemas/import_refuses_a_role_with_an_applications_setting.sh`, which fails on 0d2f2c1. `tests/bugs/import/reader_leaves_a_named_setting_behind.sh` has a value that is hidden.

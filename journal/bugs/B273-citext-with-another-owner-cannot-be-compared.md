# B273: `import` fails, and citext leaves the columnar engine, if its functions have another owner than its type

**Found by** independent testing of the import's fixes.

**What happens.** All functions of `public` were given to the application's role. The copy is published, but the command then fails with "citext, whose operator classes have been altered, is not supported on the analytic endpoint", and the table cannot be compared. A query that compares the column is answered by the row store, rightly.

**Cause.** `owners.rs` now copies members' owners, and `is_citext_function` (`crates/columns/rows/src/catalog/builtins.rs:37`) needs the function's owner to be the type's.

**Fix.** The copying of members' owners, which no release had, was undone. That opens [B256](B256-an-extension-of-a-former-superuser.md) and that part of [L83](L83-import-leaves-a-table-behind.md) again.

**Test.** `tests/bugs/import/citext_with_another_owner_cannot_be_compared.sh`, which fails on cba823a5. 2422e60 does not show it.

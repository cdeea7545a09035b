# B240: `import` refuses an owner that has its own value of an application's setting which a policy reads

**Found by** independent testing of the import's fixes.

**Cause.** W125's fix takes the role's value for one that hides the server's, though the server has none (`by_name` in `settings.rs`).

**Open,** and not tried. 1669b5b imports it.

**Test.** `tests/bugs/schemas/import_refuses_a_role_with_an_applications_setting.sh`.

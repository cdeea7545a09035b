# B213: `import` refused sound sources

**Found by** independent testing of the fixes of W125, W126 and W142, which brought it.

**How it showed.** Each of the sources below failed.

**Cause.** The new steps knew too few cases.

**Fix.** One for each.

| The source | Now |
|---|---|
| A harmless index in another role's `public`, once any role has a time zone | It is computed in the copy |
| An index whose keys have no binary form | Their text is compared |
| `ALTER ROLE ALL SET wal_compression`, which the cluster pins | Only settings that any user may change are carried |
| A reordered heir whose grandparent alone has another storage | The mould takes the restored parent's |
| A reordered heir whose default is not UTF-8 | The statement is changed as bytes |

**Test.** `tests/bugs/moves/import_refuses_a_harmless_index_in_public.sh`, `tests/bugs/moves/import_fails_on_a_pinned_setting_of_all_roles.sh`, `tests/bugs/moves/import_fails_on_a_grandchilds_storage.sh`. The second and the last case have none.

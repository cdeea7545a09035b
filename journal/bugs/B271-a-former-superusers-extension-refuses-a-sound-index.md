# B271: `import` refuses a sound index if a former superuser installed an extension that overloads what it calls

**Found by** independent testing of the import's fixes.

**What happens.** A trigram index on a function with `lower(replace($1, ' ', ''))` of a `citext` fails with `replace(public.citext, unknown, unknown) is a procedure`, and the advice to drop it.

**Cause.** Members now have their owners in the copy before indexes are tried, so `make_stand_ins` (`indexes/surroundings.rs:123`) takes them for a third role's, and makes procedures of them.

**Fix.** The copying of members' owners, which no release had, was undone. That opens [B256](B256-an-extension-of-a-former-superuser.md) and that part of [L83](L83-import-leaves-a-table-behind.md) again.

**Test.** `tests/bugs/import/former_superusers_extension_refuses_a_sound_index.sh`, which fails on cba823a5. 2422e60 does not show it.

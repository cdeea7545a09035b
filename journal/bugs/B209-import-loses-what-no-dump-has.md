# B209: `import` changed rights and a constraint without a word

**Found by** independent testing of the import.

**How it showed.** What was revoked in `information_schema` was open again, an extension passed to the superuser, and an heir regained a `NOT NULL`.

**Cause.** `pg_dump` loses all three, and nothing compared them.

**Fix.** `undumped.rs` reads those rights on both sides, and copies what differs, at the cutover too. An heir's `NOT NULL` is compared with its columns' order, and fails the import: 18 cannot have such an heir.

**Test.** `tests/bugs/readers/import_changes_rights_and_a_constraint_unsaid.sh`.

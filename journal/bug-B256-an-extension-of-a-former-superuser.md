# B256: `import` did not say why it refused an extension of a former superuser

**Found by** independent testing of L83's fix.

**How it showed.** A role that had been a superuser only to install `dblink` owns its `SECURITY DEFINER` functions. The import named them, and advised undoing a change that nobody had made.

**Cause.** The comparison of such a function's owner came without its own advice.

**First fix.** The error said that they need a superuser as their owner. That still refused a source that 2422e60 took.

**Fix.** Members keep their owners ([L83](bug-L83-import-leaves-a-table-behind.md)), so those functions run with the same rights as at the source, and nothing is refused.
`ALTER` gives a foreign-data wrapper or an event trigger only to a superuser, so those two are changed in the catalogs.

**Tests.** `tests/bugs/import/extensions_members_lose_their_owners.sh`, and `extension_of_a_former_superuser_is_refused.sh`, which no longer takes a refusal.

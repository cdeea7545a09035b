# B256: `import` did not say why it refused an extension of a former superuser

**Found by** independent testing of L83's fix.

**How it showed.** A role that had been a superuser only to install `dblink` owns its `SECURITY DEFINER` functions. The import named them, and advised undoing a change that nobody had made.

**Cause.** The comparison of such a function's owner came without its own advice.

**Fix.** The error says that they need a superuser as their owner. The refusal stays, since in the copy they would run with a superuser's rights.

**Test.** `tests/bugs/import/extension_of_a_former_superuser_is_refused.sh`.

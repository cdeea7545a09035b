# B256: `import` did not say why it refused an extension of a former superuser

**Found by** independent testing of L83's fix.

**How it showed.** A role that had been a superuser only to install `dblink` owns its `SECURITY DEFINER` functions. The import named them, and advised undoing a change that nobody had made.

**Cause.** The comparison of such a function's owner came without its own advice.

**First fix.** The error said that they need a superuser as their owner. That still refused a source that 2422e60 took.

**Second fix, undone.** Members kept their owners ([L83](L83-import-leaves-a-table-behind.md)). That broke `cutover` (B270), the trial of indexes (B271) and `citext` in the columnar engine (B273), each for a source that was taken before.

**Open.** The source is refused, with the first fix's advice.

**Test.** `tests/bugs/import/extension_of_a_former_superuser_is_refused.sh` is expected to fail.

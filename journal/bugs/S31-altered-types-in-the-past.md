# S31: an altered type showed closed values in the past

**Found by** independent testing of readers beside migrations.

**How it showed.** A role read a composite's field that was dropped before its grant, and a barrier view showed the rows that had had its label then.

**Cause.** Columns were followed to the present, but not their types.

**Fix.** In both stores, a column that has lost a field counts as dropped. A view lends nothing where a label or a field of its table has passed on.

A first version compared the fields' names. It closed a renamed field, and missed one that was dropped and added again.

**Test.** `tests/bugs/readers/altered_type_shows_closed_values_in_the_past.sh`, which fails at d792f16.

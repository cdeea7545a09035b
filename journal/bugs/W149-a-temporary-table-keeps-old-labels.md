# W149: a temporary table kept old labels

**Found by** independent testing of readers beside migrations.

**How it showed.** After labels were renamed, a default stored another value, and a whole row kept the old label. Before a label was added, its row was neither less nor greater than others.

**Cause.** Only the types of plain columns and arrays were renewed.

**Fix.** Once a label has changed or is missing, the default and the whole row are refused, and so is a table that holds the missing value or a dropped enum.

**Test.** `tests/bugs/readers/temporary_table_keeps_old_enum_labels.sh`, which fails at d792f16.

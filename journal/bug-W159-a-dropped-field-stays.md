# W159: a temporary table kept a dropped field

**Found by** independent testing of analysts' programs, at 1669b5b.

**Cause.** A row is held as its text, and tables' row types are not among the types that were compared.

**Fix.** A temporary table notes the columns of such a type, and is refused once they differ.

**Test.** `tests/bugs/programs/temporary_table_keeps_a_dropped_field.sh`, which fails at 1669b5b.

**Open.** A composite type's fields have no numbers in the catalog, so a last one that is dropped and added again looks the same (`analysts/temporary_table_keeps_a_replaced_field`). No fix was built.

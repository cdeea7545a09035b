# B225: the row store was refused to plain temporary tables

**Found by** independent testing of analysts' programs, at 1669b5b.

**Cause.** Literals kept their lack of a type only in a select list, and not in `VALUES`. An array of an enum was not recognised in the row store's description.

**Fix.** Both are. A parameter with no type is still taken for text.

**Test.** `tests/bugs/programs/row_store_is_refused_to_plain_temporary_tables.sh`, which fails at 1669b5b.

**Open.** `tests/bugs/programs/untyped_parameter_is_refused_the_row_store.sh` is expected to fail: an untyped parameter for a date gets 0A000. With a type, or without the row store, it is inserted.

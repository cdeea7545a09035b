# W159: a temporary table kept a dropped field

**Found by** independent testing of analysts' programs, at 1669b5b.

**Cause.** A row is held as its text, and tables' row types are not among the types that were compared.

**Fix.** A temporary table notes the columns of such a type, and is refused once they differ.

**Test.** `tests/bugs/programs/temporary_table_keeps_a_dropped_field.sh`, which fails at 1669b5b.

## A last field that is dropped and added again

A composite type's fields have no numbers in our catalog, so the type looked the same. It now says how many fields it has lost, and a temporary table is refused once that differs.

Nothing else would tell. An equal type is not even sent to the query nodes, and asking the row store would cost each use of such a table some tenths of a second.

**Cost.** The lake's records have format 13, and the feed's protocol version 15. An earlier cut's catalog is fetched whole, once.

**Test.** `tests/bugs/analysts/temporary_table_keeps_a_replaced_field.sh`, which fails at 0d2f2c1.

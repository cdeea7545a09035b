# B175: an heir's unrelated column took a scale away

**Found by** independent testing of the way from pages to columns.

**How it showed.** `parcel.barcode` had 22 digits, so 1/3 in `quote.ratio` overflowed, and other engines lost that column. The tables shared nothing but a parent.

**Cause.** A family's tables pooled the evidence for a scale by the column's number alone.

**Fix.** They pool it by number and name, which is what a parent needs to serve them as one field (`lake/src/scales.rs`). It costs nothing.

**Test.** `tests/bugs/lake/heirs_unrelated_column_takes_a_scale_away.sh`, which fails on 2422e60.

## A row that `pg_surgery` brought back stopped its table

**Found by** independent testing of DDL. After `heap_force_freeze` of a deleted row with a long value, analysts got "a value lacks some of its chunks".

Only visible chunks were read, where PostgreSQL reads all that vacuum has left. If a value has no visible chunk, its dead ones are now taken (`rows/src/toast.rs`). It costs nothing otherwise.

**Test.** `tests/bugs/ddl/row_brought_back_by_surgery_stops_its_table.sh`, which fails without the fix.

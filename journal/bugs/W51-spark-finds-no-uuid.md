# W51: Spark found no row by UUID

Found by independent review.

**How it showed.** `WHERE id = '5c…'` gave nothing if a row group had UUIDs from both halves of the range.

**Cause.** Iceberg's Java reader compares the bounds in Parquet's footer as signed numbers. The manifests had none for that reason, but the footer had.

**Fix.** No statistics in the footer for a UUID, in a list too. A table that an older version wrote with a UUID is written anew, and refused until then.
The same refusal now covers older floats ([W19](W19-other-engines-skip-nan.md)), which were served meanwhile.

**Test.** `outside.py` reads every footer of every table. Spark is not in the project; its script passes.

**Cost.** Other engines skip no row groups by a UUID. Our own scan still does.

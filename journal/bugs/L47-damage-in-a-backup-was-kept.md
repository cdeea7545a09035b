# L47: damage in a backup was never noticed, and spoiled every later one

Found by independent testing of the operator's tools, which flipped one bit in each of a backup's 15 files in turn.

**How it showed.** The documented check passed for 8 of them. And after a flip in a table's Parquet, every later `backup` succeeded and none could be restored, though the bucket had the good object.

**Cause.** The dry run read only what the newest position needs. `backup` kept whatever had the right size.

**Fix.** The dry run of a backup reads all that any position needs. `backup` reads back what it keeps, as it already did for what an interrupted one had left, and copies again what is damaged.

| Option | Why not |
|---|---|
| The dry run marks what is damaged | It should write nothing, and a user who never runs it is no safer |
| Read a part each night | Until its turn, a backup that reports success cannot be restored |

A second tester found that damage to the newest run of log still failed every later backup, which reads it to compare the histories. The receipts now decide then.

**Cost.** Each backup now reads all of the destination. `--trust-earlier` does without, for a large database.

**The plain manifests** serve only when a backup takes the bucket's place, and the dry run passed a damaged one. A restore in place now [takes them from the index](B155-checks-that-passed.md).
Test: `tests/bugs/admitted/checks_pass_what_cannot_be_restored.sh`, with `CASE=manifest`.

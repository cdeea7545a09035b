# K8: damage to an extension's file was served

**Found by** reading the limits, and then reproduced.

**How it showed.** One byte changed in the file of `pg_stat_statements`, and the view showed a statement that nobody had run.

**Cause.** The shim checked only PostgreSQL's own files.

**Fix.** Files in `pg_stat_tmp` are in the inventory, as temporary files are. A damaged one fails its read, and the extension shows NULL.

**Remains.** Files that other extensions write elsewhere. Checking every unknown file was not tried: a file that is mapped, appended to or made by another program cannot be checked, and would stop working.

**Test.** `tests/bugs/admitted/damaged_query_texts_are_served.sh`.

**Why the rest has no fix.** An extension can map its file, and then reads and writes it with no call that the shim could see. Stock PostgreSQL checks no such file either.
`tests/bugs/admitted/damaged_file_of_an_extension_is_served.sh` is expected to fail.

# Who may log without room

Every reply waits for the WAL that is written. So when the safekeepers are full, reads go on only if next to nothing is written. [C731](bugs/C731-other-writers-took-the-reserve.md) showed four writers that the list of those to stop did not have.

| Option | Verdict |
|---|---|
| Add the four to that list | Reading found more at once: one large `lo_put`, `gin_clean_pending_list`, logical messages, a `VACUUM` of many small tables, and clients that keep trying small large objects |
| Refuse in the write of the log | It runs in a critical section, often in another process than the one that logged |
| Make transactions read-only | The error would be 25006, and 15 lets large objects through |
| Stop all but a client's query that has not written, as the report proposed | A query logs without a transaction id by `gin_clean_pending_list` or a logical message |
| **Stop all but those whose records look like a read's** | Chosen |

A read logs only prunings: small records with no page image, no transaction id, and outside a vacuum or DDL. PostgreSQL counts each process's records, images and bytes, so that can be told with no hook in the log.

There are four places to stop a process, and each is needed:

| Place | For |
|---|---|
| Before a statement or a function that is known to write | Clients that keep trying. This list only saves WAL: whatever it lacks is caught below |
| An interrupt, after 32 kB | Whatever is under way. Not where the backend may be between two requests |
| The extension of a file | One call that takes no interrupt, such as `lo_put`. An error is always allowed there |
| The commit | Many short transactions. Autovacuum commits before each table, and so waits there |

Prunings were first left without a bound, on the guess that a process cannot be told not to prune. They log about 2 bytes for each dead row, so one scan of a table with 40 million would take a small reserve.
But a process judges dead rows by two bounds of its own, and lowering those is always safe outside a vacuum. That is done at the start of each query, and at each interrupt.

What stays: a call that neither takes an interrupt nor extends a file runs to its end.

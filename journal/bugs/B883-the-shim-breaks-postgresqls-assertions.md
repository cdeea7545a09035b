# B883: the shim broke five of PostgreSQL's assertions

**Found by** the first run in a PostgreSQL with assertions, which an audit of the tests had asked for. 15.20 and 18.6 were built from Debian's source packages.

**How it showed.** On 15 the primary crashed at the first prepared statement of a pooled session. On 18 it did not start. None of the five is known to harm a PostgreSQL without assertions.

| Cause | Fix |
|---|---|
| The hash of a prepared statement deleted the current resource owner | It puts the earlier one back first |
| The record that logs the newest transaction id was a header alone | It has one byte of data. Readers pass over a no-op with an unknown tag |
| On 18, `tidemark.confined` was hidden and yet counted as in the sample file | The flag |
| On 18, `tidemark.scatter`'s variable did not begin as its default | It does |
| On 18, a replica extended a file from a block that was not aligned for direct I/O | It is aligned |

**Cost.** Eight bytes of WAL more, at most once for 256 transaction ids.

**Not the shim's.** On 15, a parallel `VACUUM` whose postmaster is killed fails `!IsTransactionOrTransactionBlock()` as it exits. That stack has none of the shim's frames.

**Afterwards** 142 of the gateway's 143 tests and two plans of chaos, one with replicas, passed on each version, and the sanitizer reported nothing. `long_computations_keep_nobody_out` was left out for its load.
That was the shim of 4cd42a1f with these fixes, so without that day's later changes. The test programs were run directly: the `make` target's script was not run to its end.

**Test.** `make test-checked`, which CI does not run. Its sanitizer is that of undefined behaviour. That of addresses was not tried: it replaces the same calls of the C library as the shim, and does not see into PostgreSQL's memory contexts.

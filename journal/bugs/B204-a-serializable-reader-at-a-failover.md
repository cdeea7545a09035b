# B204: a failover failed a waiting `SERIALIZABLE` query

**Found by** independent testing, in a record of clients under faults.

**How it showed.** 58030, "is past the applied position", or 40001 after `tidemark.max_wait` with no writer open.

**Cause.** The search for a safe position read a whole piece of the journal, met a boot beyond its view, and asked for the ledger there.

**Fix.** It stops at the applied position.

**Test.** `tests/bugs/ledger/serializable_reader_fails_at_a_failover.sh`. It is a race, which its finder saw in 5 runs of 6.

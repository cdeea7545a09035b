# W147: a running safekeeper served a lost cut

**Found by** independent testing of disks that lose some of their writes.

**How it showed.** The disk lost the writes to a segment, and the process went on. A pageserver asked from a position where a dead record began too, and ingested the dead log.

**Cause.** After the first scrub, a read from the middle checked only the records' own checksums.

**Fix.** The process keeps a checksum for each 32 kB that it has written or scrubbed, and holds every read against those. A mismatch is damage, and is mended from a peer.

**Not taken.** Reading from the term's beginning each time: a term can be gigabytes long. Putting the term in each page: the log must stay PostgreSQL's.

**Cost,** not measured. One more CRC of each group before its acknowledgement, and of each read, which may grow by 64 kB. Some megabytes of memory for each GB of retained log.
Until a restart, damage makes its whole 32 kB unreadable on that member.

**Remains.** By reading: after a restart, the scrub passes a disk that kept a term's first record and lost later blocks, if the dead records follow on exactly.

**Test.** `tests/bugs/ledger/running_safekeeper_serves_a_lost_cut.sh`.

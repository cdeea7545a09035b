# B161: a replica that was cut off, or slightly slow, kept its job

**Found by** the promise check.

**How it showed.** An uploader that had lost the safekeepers, or the store, kept the uploads for five minutes. A replica that took 40 ms for each page was never left for its idle peer.

**Cause.** A follower took any uploader that answered to be well. A client asked the other replica only after 100 ms.

**Fix.**

- A follower takes over after 16 answers in a row in which the uploader says that the store is away, or has neither moved nor heard of log that the follower has applied (`remote/isolation.rs`).
  It counts answers and not time, so a store that was away for both does not count. An uploader that is only behind keeps its job, or a long upload could be thrown away again and again.
- After 16 pages in a row of over 5 ms, one question goes to the others after half the last one's time. The first answer decides, as before.
  A race on even terms was not built: it would send reads to and fro between sound replicas.

**Cost.** While all reads are slow, one in 16 may be sent twice. Each page read has two more reads of the clock. Not measured.

**Tests.** `cut_off_uploader_keeps_its_job.sh` and `slightly_slow_replica_is_never_left.sh` in `tests/bugs/record`, which fail without the fix.

**The log's reader** likewise stayed with a safekeeper that answered within 20 ms. It now asks all at once each second, and stays with the first to answer. That costs two more reads a second.
`reader_stays_with_a_slightly_slow_safekeeper.sh` passes, but did so twice at 1669b5b too. On that busy machine, probably, any pause of 20 ms began a race.

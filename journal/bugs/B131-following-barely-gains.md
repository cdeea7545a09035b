# B131: `import --follow` barely gained on scattered writes

**Found by** the measurement in [238](../238-moving-ten-gigabytes.md). With 8.6 GB under 5,000 writes a second, the copy was over 3 GB of WAL behind at first, and over 2 GB after 430 s.

**Cause.** One session applied each change by itself, and waited in turn for each page that the primary's cache lacked.

**Fix.** [A batch is applied by its outcome](../411-a-batch-is-applied-by-its-outcome.md), and other sessions read ahead.

**Test.** It is a rate, which `scripts/bench-move` measures.

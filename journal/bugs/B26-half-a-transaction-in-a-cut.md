# B26: another engine found half a transaction in a cut

**How it showed.** On a slow store, one transaction wrote a receipt and 272 MB of scans. The Iceberg catalog gave `receipt` with its row, and `scan` empty. Only their `tidemark.lsn` said so.

**Cause.** A cut does not wait for a slow table, and the catalog served that table at its earlier position, whatever it shared with the others.

**Fix.** The first shard's pageservers note from the WAL which files each transaction writes, and the uploader tells its publisher. [The publisher's README](../../crates/columns/publisher/README.md#why-no-cut-shows-half-a-transaction) has the argument.

- Tables that share a transaction move in one round, as partitions do ([B3](B3-busy-parent-is-never-published.md)). So both are served, at one position. No other table waits.
- A round is still given up after 20 or 60 s, and a failing table is not waited for. The cut then says which transactions a held-back table lacks, and the catalog refuses it with 503.
- So it does if the table's file, columns or members have changed since its position, or if it is not known what the table shares.

**Tests.** `analytic/ties`, both of which were seen to fail without the rounds and the refusal. `columnar/a_cut_has_half_a_transaction` passes.
For 150 s on a store with 2 to 4 s of latency, with large and small transactions over four tables and a killed publisher, 29 readings of one cut had no half transaction. Two had refusals, both after the kill.
Clusters of a6a0212 and 22a2756 came up with their lakes, and went on.

**Cost.**

- A slow table holds back the tables that are tied to it, directly or through others, for up to a minute at a time. Meanwhile their tails grow and no image is made of them, as for the slow table itself.
- A held-back table cannot be loaded if it stays behind its round, was truncated, rewritten or altered, or was written in a transaction with DDL. Nor can any that is older than a new publisher's knowledge.
  A plain load into one table is served as before.
- Ingest on the first shard does one more look-up for each row record, and a cut waits for the pageserver's next message, about 25 ms. Unmeasured.
- The head and a cut's root have format 5, which older versions do not read. In an older cut, every held-back table is refused.

**Not mended by this.** Each request gets the newest cut, so two tables that are loaded one after the other can come from two cuts. A request does not say which query it is for.

**Weighed, and not built.** Refusing every held-back table would take a busy parent from other engines for good. Making the request wait for the table would have a join read two cuts as a rule.
Serving all tables as of the slowest would let one load stop them all.

**Checked independently.** A cluster of a6a0212 with two shards was upgraded, and written for 8 minutes in all, in chains of ties with savepoints, prepared transactions, `COPY`, partitions, DDL and rewrites,
while tables were held and publishers and uploaders ended. In 164 readings of one cut, pyiceberg found no half transaction and no wrong row, nor after a restart and a restore.
Kestrel's job beside a load of 2 million rows, on a store with 1 to 3 s of latency, met no refusal. The scripts of B1, B2 and B3 pass.
The fix had caused [B34](B34-healthy-tables-are-refused.md) and [B35](B35-ties-without-a-bound.md).

# W710: pyiceberg 0.10 got deleted rows

**Found by** independent testing of what other engines read, at 6473b158.

**How it showed.** It read 110 rows for 90 from every snapshot that a query node made.

**Cause.** A data file and its deletion vector had the same sequence number. The specification allows that, but 0.10 applies only deletes with a greater one. In the bucket that also happened to a file that lost a row in the cut that added it.

**Fix.** In every manifest, a data file's sequence number is one below that of the snapshot that added it (`iceberg/manifests.rs`). That is valid for every reader, so it needs no list of versions.
Raising the vector's, as the report proposed, would put it above its own snapshot's. A vector names its file, so a lower number applies no other deletes.
The publisher writes an earlier release's manifests anew with its first cut. Until then a table with such a pair is refused.

**Cost.** One new snapshot for each table after the upgrade.

**Test.** `lake/pyiceberg_0_10_shows_deleted_rows.sh`.

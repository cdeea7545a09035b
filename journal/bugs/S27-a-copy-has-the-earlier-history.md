# S27: a copy has the earlier history

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** A column was masked before `restore --to`. An analyst of the copy set `read_at`, and read the unmasked value.

**Cause.** `manifest_at` keeps all layers since the last snapshot, and `Manifest::oldest` makes them readable.

**Fix.** The copy's configuration has `query.earliest_position`, and the analytic endpoint, `rows-at` and `restore --to` refuse what is earlier. Its backups carry that along.

**Considered.** Moving the manifest's oldest position. That is a snapshot at a layer's end, and cannot pass a copied database that has no images yet, so some of the past would stay readable.

**Cost.** An earlier release does not read a copy's `cluster.toml`. The bucket still holds bytes of earlier rows. Copies that an earlier release made keep their history until it expires.

**Test.** `tests/bugs/tools/copy_has_the_earlier_history.sh`. It failed before the fix.

# B1: on a small disk and a slow store, a large job stalled a bystander's `latest`

**How it showed.** With `--pageserver-disk 64MB` and a store that takes seconds, `latest` on a small table was refused while another was scanned or updated.

**Causes.** The first was mended earlier. The others were traced with a build that logged each eviction, and each read that waited for a fetch.

| Cause | Fix |
|---|---|
| Layers that could not go counted as excess, so eviction took all others, however small and hot | The overdraft is no excess, and small layers have a reserve |
| Ingest waited through each slow upload, on both replicas, since one memory table's layer is as large as the bound. This is what `bulk_update_stalls_a_bystander` showed | Unpublished layers may use the overdraft until the store has answered nothing for 10 s. On a slow store a quarter of it is kept free of layers that are only being read |
| A step's plan waited 4 to 6 s for the catalogs' image, which at 5.4 MB was too large for the reserve | Images of catalogs come first in it, whatever their size |
| It also waited for change layers of 80 to 127 MB, for the sake of a few catalog pages | An evicted layer leaves an *excerpt*: all its entries for the small relations that still need it |
| By reading: a layer that was made here went as soon as it was published, and a follower let its own go for layers that it did not keep | If the store is slow, whatever was read in the last 15 s stays, the reserve is larger, and a follower keeps the new changes or their excerpts |

A store is slow if it has answered nothing within 0.5 s for 10 s.

**Test.** In `pageservers/bounds`, both seen to fail before: `ingest_does_not_wait_for_a_store_that_is_only_slow` and
`a_small_table_needs_no_store_after_a_large_one_has_had_its_layers_evicted`. `with_probes::seed_840102` runs again with its plan unchanged, and takes five minutes.
The scripts pass. `idle_bystander_waits_for_a_large_layer` is new: a longer form of it, with the update repeated every 5 s, showed the third and fourth causes.

**Cost.** A small bound is overdrawn more often. Under a bulk update on a store of 2 to 5 s, a directory bounded at 64 MB held up to 1 GB, which is the documented limit.
A store that goes away can leave 10 s of layers beyond the bound, and one that reads but fails every write the whole 1 GiB. A bound of 5.4 GiB or more has no overdraft, as before.
Evicting a layer now reads a little of it.

**Attempts that failed.** Keeping whatever was read lately on any store broke `a_disk_smaller_than_the_data_evicts_and_fetches`, so it applies only to a slow one.
Excerpts alone, within an eighth of 64 MB, did not hold the catalogs.

**Limits.** Excerpts do not outlive a restart. A writer that outruns the store by more than the overdraft still makes ingest wait, and is then slowed.

**Checked independently.** The four scripts pass at a load of over 100, and so do C4's and `seed_840102`. For five minutes two shards with 32 MB of disk served 24 small tables beside a bulk update,
to a primary that caches 1 MB. Pageservers were killed and emptied, their layers damaged, and the store slowed and stalled. All 8,232 sums on both endpoints were right, as were
`bt_index_check` and `verify`, no statement failed, and the largest directory held 106 MB. Nothing was found.
Of existing tests the fix changed only that `seed_840102` is no longer ignored.

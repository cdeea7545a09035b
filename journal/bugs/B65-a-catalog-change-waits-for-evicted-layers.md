# B65: a change of the catalogs made `latest` wait for evicted layers

**How it showed.** Found by reading, in the search for the cause of [B62](B62-a-step-waits-for-catalog-pages.md), and then shown by `promises/catalog_change_waits_for_evicted_layers`.
A table is made, a bulk load follows, and their layer is evicted. With the store stalled, `latest` of a small table answers. After an `ALTER TABLE` of another table it is refused (P42).

**Cause.** When the catalogs change, a step asks which of their blocks have changed since they were last read. That search opened the whole layer if it had any entry of a catalog, even an earlier one,
and did not know of [B1](B1-a-bystander-on-a-small-disk.md)'s excerpts. If one layer was absent, it fetched all absent ones of that stretch, whatever they held.

**Fix.** The search leaves out the stripes that have no entry after its start, reads an excerpt if that has all the others, and asks for no other layer. Its answer is the same.

**Test.** `pageservers/bounds`: `what_has_changed_in_the_catalogs_is_known_without_the_store`. It and the script were seen to fail without the fix, and pass with it. B62's journal has a run of seed 290603 with it.

**Cost.** None is known.

**Limits.** An excerpt lacks a stripe that was imaged before the eviction, so that one still needs the layer. This was only read.

**Checked independently.** Three runs of 9 to 12 rounds, on a disk of 32 MB beside a bulk load, with 21 to 34 evictions each. They had new columns, enum labels and tables, renames, `TRUNCATE`, `VACUUM FULL` of the catalogs and restarts of the query node.
Both endpoints agreed after each round, and so did `verify`. Two of them showed [B66](B66-a-file-on-its-way-is-called-missing.md). Read only: if an excerpt is evicted during the search, the search begins again with the whole layer.

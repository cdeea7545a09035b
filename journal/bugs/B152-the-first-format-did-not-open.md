# B152: a cluster of the first format did not open

**Found by** independent testing of upgrades.

**How it showed.** `up`, `restart`, `backup` and `restore` refused a cluster of 47bbd8f, by the format of `lake/head`.

**Cause.** The lake's records and the skeletons went from format 1 to 2 with no way across.

**What differs.** We compared every serialized type of 47bbd8f with a6a0212's. The log, manifests and layers are the same. Cuts differ throughout: the catalog, the cursor,
the head's entries and the object's layout. A skeleton and a file's index differ only in a composite's fields, which were `(type, is live)`.

| Option | Why, or why not |
|---|---|
| Read or convert the old cuts | A second copy of some twenty types. The old catalog lacks what rights now depend on, and the old Parquet was not checked as it was written |
| Rewrite the skeletons, in a command of its own | Manifests name their byte ranges and checksums. It would have to rewrite those too, in a stopped cluster, and in each backup |
| **Drop the cuts, and let the publisher make them again** | Chosen. It is what happens when the head is lost, and that is tested already |

**Fix.** [A head of format 1 counts as one with no cuts](../../crates/columns/lake/src/first_format.rs), of the same epoch and generation. The publisher's claim replaces it in one conditional write,
so the migration runs once, and has no state of its own. Skeletons of format 1 are rebuilt by the one reader, with three fields' worth of difference. Their Parquet never enters a new cut, since it lacks the
overflow fields of text. Their stripes are imaged again, as after any rewriting of a table.

**Wrong guesses.** C23's entry said that it would take the old catalog and the old skeletons' code. It takes neither.
And the first version of this fix could not rebuild a page with a `bytea` that begins with the mark of withheld values, which format 1 did not have.
That showed when 47bbd8f imaged the values of `exactness/drawn.sql` and a few hostile ones: 362 of 363 sections were rebuilt.

**Cost.** Every table is written twice: for the first cut, and for its images. The bucket holds all the copies until the retention has passed. Until the first cut, other engines find no table, and query nodes read from the pages.
Iceberg's earlier snapshots are gone, and reads of earlier positions come from the pages. Nothing was measured on a large cluster. The test's cluster adds 4 MB to the repository.

**Test.** `operating/first_format` restores a bucket that 47bbd8f made, with every type of `values.sql` in images alone. It kills the cluster between the upload of the first cut and its publication, and then checks every table on both endpoints,
a past position, that a restart writes nothing again, and that all is there once no old object is left. A second test takes it through `backup`. The build before the fix refuses that bucket at the first command.

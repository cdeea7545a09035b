# B1: on a small disk and a slow store, a large job stalls a bystander's `latest` (open)

**How it shows.** With `--pageserver-disk 64MB` and a store that takes seconds, `latest` on a small table is refused while another is scanned or updated.

**One cause.** Layers that could not go counted as excess, so eviction took all others, however small and hot.

**What was done.** The overdraft no longer counts as excess, and the last used small layers keep an eighth of the bound.

**Checked independently**, with a debug build on a machine with a load of about 100. `layers_evict_each_other.sh` passes, and so did one replay of seed 840102.
`eviction_takes_a_bystanders_hot_layers.sh` still fails, though no small layer was seen to be fetched back, and so does `bulk_update_stalls_a_bystander.sh`.

**A second cause.** Under the bulk update, ingest waits on both replicas during each slow upload, because the layers that are not published yet exceed the bound.
[C4](bug-C4-the-bound-covers-the-directory.md) lowered that limit from 64 MB to 52 here. In one run each of `bulk_update_stalls_a_bystander.sh`, the third refusal came after 40 s, and after 20 s on a6a0212.
The first came after 6 or 7 s in both, and `latest` was up to 10 s behind in both. That does not show it to be worse, though one run under a load of over 100 shows little.

**Tried, and not kept.** With unpublished layers allowed into the overdraft (`is_backlog_full` also asking `eviction::is_full`), that script passed in its one run, with no refusal.
But a store that is away would then take a small bound 1 GiB over before ingest waits. It should apply only while the store answers, which was not written.

**Suspects**, from reading, and not traced:

- A follower whose disk is full adopts new layers without keeping them, and lets its own go. The next step then waits for the store.
- A change layer that was made here may be evicted as soon as it is published, since only fetched layers count as still being read.
- One memory table is as large as the whole bound, so ingest waits for each upload, and bulk writers are slowed only once it lags.

**Test.** The two scripts. `with_probes::seed_840102` takes six minutes and showed the bug only now and then, so it runs only with `--ignored`.

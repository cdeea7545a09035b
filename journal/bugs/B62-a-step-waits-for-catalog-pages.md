# B62: a step waits for catalog pages of which a follower has kept nothing

One cause is shown and mended. The seed's refusal was never traced to it, and did not come in two runs of the seed with the fix. It had not come in every run before, either. So the README still lists it, with no script.

**How it showed.** Seed 290603 of the promise check, as in [B55](B55-an-updated-table-falls-ever-further-behind.md), broke P42 once on 25df760, and four times with an attempt at B55.
Late in the run a bystander's `latest` was refused. The query node was 28 to 80 kB of log behind for 5 to 8 s, and on 25df760 ingest logged no wait.

**Traced.** The seed was run once more, at a load of 80 to 130, on a debug build with [B65](B65-a-catalog-change-waits-for-evicted-layers.md)'s fix that logged each layer which a step's plan lacked.
P42 held in it, and P7 broke after the twelfth update (B55). So the refusal itself was not traced.

- The follower's plans lacked layers 43 times, in six spells of up to 11 s. It was always for a page of a catalog: `pg_index`, `pg_attribute`, `pg_class` or `pg_enum`. The check alters tables all the time.
- They were published change layers of 17 to 107 MB. For the first spell the directory was listed a minute later, and had no [excerpt](B1-a-bystander-on-a-small-disk.md) of them.
- The uploader lacked layers once, as it replaced them with a merged one. It answered in the follower's place, and no step took a replica more than 1.5 s.

A plan has no deadline, and all tables wait for it. Its fetch waits for room like any other, which took up to 11 s in B55's trace.

**Cause.** A follower fetches a manifest's new layers before it adopts the manifest. Eviction went by the map that it had, which does not name them.
So if adopting took over 15 s they were among the first to go, and `excerpt::choose` found no relation that needed them. Then the own layers went, which had the same changes.

**Script.** `promises/follower_keeps_nothing_of_a_new_layer` stalls the store while the follower adopts, and in the end pauses the uploader. Without the fix the layer left no excerpt, and `latest` was refused after 15 s.
With `PAUSE=0`, which leaves out the first stall, every evicted layer left one and `latest` answered. Each was run once in this form, and took 90 s.

**Guessed.** That the seed's layers lost their excerpts in this way: evictions were not logged. By reading, small images come before excerpts in the reserve, and a new image of the catalogs has no rank there until it is adopted. The fix changes neither.
And that in the runs which broke P42 the uploader was slow at the same moment, or lacked a layer too. B65 may have had a part in those, but the traced run met its case only for old positions.

**Fix.** Eviction knows the map that is being adopted. A layer that only this map names leaves the excerpt that it would leave afterwards, and that excerpt ranks as current.
Which layers may go, the checks before they do, and the size of the reserve are as they were. The new layers themselves still go first, since only they can go while the store is away.
Also, if eviction and `check_heirs` both reduce a layer, the later no longer deletes the other's excerpt. That race, and the excerpt's rank, have no test of their own.

**Test.** The script failed in three of three runs on 9498a74. With the fix it passed twice, and the layer left an excerpt. Four more runs with the fix, at loads of 200 to 370, could not set the case up.
By their directories the uploader had split the layers among its manifests otherwise, and the follower had adopted before the stall. By reading the fix has no part in that, but no run without it met this.
The tests of `pageservers` and `images` pass, and seven scripts of small disks.

**The seed, with the fix.** Run independently on 21f1ecf. With `--minutes 6`, at a load of 228 to 299, P42 held in 2,333 checks, but the run ended after eight updates, before the stage of the refusals.
With `--minutes 10`, at 144 to 224, P42 held in 5,540 checks, until P7 broke after the eleventh update (B55). That fits the fix and does not prove it: P42 also held on c7821d9 and in the traced run.

**Cost.** One more excerpt for each such layer, of at most 8 MB, within the same bound.

**Checked independently,** by reading alone. No fault was found. The coming map only chooses and ranks excerpts, which hold a layer's own entries, so it cannot change a page.
It is forgotten when an adoption ends in any way, and an excerpt can still be evicted.

**No expected failure.** The one known cause is mended, and its script passes. The only other way to look for the refusal is the seed, which takes ten minutes, showed it only in some runs, and has not since the fix. It was not run again.

# L17: three ways by which an old manifest passed the notes of sweeps

**How it showed.** From reading [L3](L3-lost-manifest-restores-nothing.md)'s last mend. Each was then shown with a note that was made by hand. The loss that would follow was not run.

| Case | Fix | Test in `bucket/manifests`, which fails without it |
|---|---|---|
| A follower listed the notes when it began to follow. If it had been cut off since, it claimed a manifest from before a later sweep | They are listed just before each claim, also one with stand-ins | `a_follower_claims_no_manifest_from_before_a_sweep_that_it_has_missed` |
| A pageserver on an old disk took itself for the last uploader, and wrote a lost manifest again though its layers had been swept. The leap in revisions took it past the notes | An earlier one than a note is written only if it lacks nothing | `a_lost_manifest_is_not_written_again_from_one_whose_layers_have_been_swept` |
| The first shard swept the lake on the word of another shard's old manifest, while that shard refused it and advised putting the last one back | It sweeps neither the lake nor the log meanwhile | `the_lake_is_not_swept_on_the_word_of_another_shards_old_manifest` |

**Cause.** The notes were checked at one of the places that act on a manifest.

**Cost.** A takeover waits for one listing, which ran beside it before. The first shard lists each other shard's notes before it looks for garbage. No format changes.

**Checked independently.** The second mend still let an old disk write a manifest whose *log* was gone: [L19](L19-an-old-disk-writes-a-lost-manifest.md). And a sweep noted whatever manifest the bucket had: [L20](L20-an-idle-uploader-in-another-bucket.md).
The check before a takeover with stand-ins now has `pageservers/losses`: `a_manifest_from_before_a_sweep_is_not_claimed_with_stand_ins`, which fails with only that taken out. The one of a replica that gives up still has no test.

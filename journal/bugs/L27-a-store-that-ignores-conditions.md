# L27: on a store that ignores conditions, a mistaken prefix deletes a database

Found by independent review.

**How it showed.** On a store that takes `If-None-Match` and ignores it, the status said that all was well. `restore --to … --store` with the source's own prefix then left 2 of 16 objects.

**Cause.** `deed::claim` had read the other cluster's deed, but left the refusal to the conditional write. And nothing had ever tried the conditions, on which every uploader's fence rests too.

**Fix.** Another's deed is refused on sight. `try_conditions` runs when a cluster is made, at `up`, before a restore, and before a pageserver claims its shard, which covers real machines.

The obvious trial takes three requests in series: write, write again, replace. This one sends three at once, to the empty object `conditions`: two that create it, of which one at most may succeed, and one with a wrong tag.
It also catches a store that checks and writes in two steps, if only sometimes. SeaweedFS 4.18 gave the right three answers in 51 trials of 51. Each time it runs beside a request that was there already.
The deed itself would have served as the object, but a store that ignores conditions would then replace another cluster's.

**Tests.** `bucket/outside`: `a_cluster_is_made_only_where_it_would_be_safe`, for each header, and `a_store_that_has_begun_to_ignore_conditions_is_not_written_to`.

**A store that changes its ways under a running uploader** was noticed only at the next claim. Each round that publishes now tries the conditions beside its uploads, and ends the uploader's turn if they are ignored.
That is three more requests in a round, on a store outside the cluster. A cut can still be published between two rounds. No second uploader can begin meanwhile, since its claim tries the conditions too.
Test: `a_running_uploader_stops_once_the_store_ignores_conditions`.

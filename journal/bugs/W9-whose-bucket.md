# W9: no node checked whose bucket it had

**How it showed.** On another cluster's bucket `latest` answered with that one's rows, and the pageserver took the bucket over. So
did a second deployment with a copied layout.

**Cause.** Only the genesis named its cluster, and it was compared only at creation and in a restore. A `restore --to` copy has
the same one.

**Fix.** A cluster has an owner: its id, and a random `mark` that no copy shares. The object `owner`, the deed, is the first thing
written in a bucket, and every request is guarded by it (L13). Manifests, the head and cuts name the owner too, so the conditional
write itself cannot replace another's. A configuration without a mark has one derived from its secret, and a bucket without a deed
is known by its genesis until an uploader writes one.

**Test.** `bucket/owners`: `the_bucket_of_a_copy_or_of_a_stranger_is_left_alone`,
`a_second_deployment_on_the_same_bucket_only_waits`, `a_lost_deed_is_written_again_and_outlasts_a_change_of_the_secret`. By hand,
a cluster of a6a0212 with two shards, cuts and images came up with all its rows and was given a deed: by `restart`, by `down` and
`up`, and from the bucket alone.

**Cost.** New formats: manifest and local catalog 2, head and a cut's root 3, the deed 1, and `mark` in the configuration. The
previous ones are read, but a6a0212 reads none of the new, so there is no way back, and during a rolling upgrade its nodes stop
following the manifest and the cuts until their turn.

**Two clusters of a6a0212,** of which one is the other's copy, in the same epoch, were not told apart: the cluster wrote its deed in the copy's bucket. A manifest with no owner and no fingerprint is now adopted only if
the last archived runs equal the safekeepers' log, as far as they have it. Test: `tests/bugs/tools/copys_bucket_without_an_owner_is_taken.sh`, which failed before.

**Checked independently.** A hole: for a minute after a look, whatever was read from an outside store was believed. When a `restore
--to` copy's bucket took the place of its source's, every node read the copy's `epochs/restores` and stopped. Now only a layer or an
extent of the lake, whose checksum is known, is believed without a look after it
(`a_copys_object_is_not_read_right_after_the_bucket_was_ours`); in the same case the cluster went on, and the copy was unchanged.
`make test-upgrade` takes a cluster of a6a0212 to this version in six ways.

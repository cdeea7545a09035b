# L13: a store on an empty directory lost commits

**How it showed.** The store started once without its volume, and took a round's layers and log. When the volume was back the
manifest named them, and the safekeepers trimmed.

**Cause.** Nothing told the cluster's bucket from any other directory, and a manifest's write waited through the change.

**Fix.** An answer counts only from a bucket that has the cluster's deed (W9). The local store looks for it before and after each
request, and otherwise answers 403 and says why in its status. For any other store the client looks before a change, and again
after each answer but bytes whose checksum it knows. `up` refuses at once. A round whose manifest is missing, or has another version, is
given up and uploaded again.

**Test.** `bucket/owners`: `a_store_on_an_empty_directory_takes_nothing`, and a unit test in `node/src/guarded.rs` for an outside
store.

**Cost.** The local store looks at one file twice for each request. With an outside store a write, a listing and a
"not found" take one more round trip, or two after a second without any; requests at the same time share them. Not covered: an
outside store that is exchanged twice between a write and the look after it, and a store that comes up on an older copy of its own
bucket, which is only noticed by its manifest.

**Checked independently.** The directory was exchanged for an empty one eight times under a running store, with two shards,
compactions and sweeps. The store was also started on an older copy of its own bucket, which took four objects before the manifest
gave it away. Each time all rows then came back from the bucket alone. A handover with an outside store down did not wait. With an
outside store that takes 2 to 5 s a request, on a loaded machine, one run each: a first start took 51 s against 12 s on a6a0212, a
checkpoint 57 s against 19, `down` 15 against 5, and `up` 22 against 5. That is after reads had stopped looking before they ask, and
a new cluster's checks were made to go at once.

# Fewer requests in series at creation

**Problem.** On a store of 2 to 5 s, a new cluster took 23 to 25 s to come up. Independent review counted six requests in series, of which four had been added by fixes.

**Decision.** Two of them guard against nodes that are already running, which only a deployment has: the look for an earlier genesis, and writing the genesis after the manifests.
`up` starts no node before `cluster.toml` exists, so it now writes the deed, and then the manifests and the genesis at once. `deploy found` keeps the old order.

| `up --store-latency 3500ms..3500ms`, three runs each, alternating, at a load of 125 on 32 cores | Seconds |
|---|---|
| 7f11d97, release build | 24.6, 24.8, 24.8 |
| Now, development build | 13.3, 16.1, 15.2 |

That is three requests fewer, by the times. This change takes away two. The new rule for old disks landed between the two builds and changes what the first election waits for, so the third is probably its gain. They were not measured apart.

The trials of an outside store add none: the question about versions goes beside the first reads, and the conditions beside the deed.

**Not done.** Writing the deed beside the rest would save one more, but then a refused claim could leave a manifest in another cluster's bucket.

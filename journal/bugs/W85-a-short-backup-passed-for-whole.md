# W85: a short backup passed for a whole one

**Found** by independent testing of the core. With the nodes paused, `backup` took the cluster for stopped, copied the bucket, and exited with 0 without an acknowledged commit.
It said so in a line that a nightly job does not read. A host that reaches the bucket and not the nodes would have done that every night.

Looking for the nodes' processes would have mended the sample, and left a crashed cluster, whose bucket is just as short. So `backup` now needs proof that the bucket has
every commit: the running cluster's word, or the note of a clean `down`. Otherwise it fails, and `--bucket-only` is the operator's choice.

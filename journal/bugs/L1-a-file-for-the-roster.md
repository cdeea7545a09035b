# L1: `up` and `restore` counted safekeepers by a file

**How it showed.** After a crash during `safekeepers replace`, two intact voters of three were "two of four", and `up` sent the
operator to a restore that dropped commits. With a file from before two replacements, `restore` overrode a live majority.

**Cause.** The voters were taken from `cluster.toml` or a node's file. Those are stale by design, and a joiner is entered first.

**Fix.** `restore/voters.rs`. The roster is the newest in any directory under `nodes/`, in any safekeeper's answer, or on the bucket's
signpost. `up`, `down` and `restore` count its voters. A voter on another machine is not taken for lost by `up`. A `cluster.toml`
that lacks members whose disks are here is brought up to date, so that they are started. A restore asks every member of the
roster for its log, and names those that do not answer.

**Not done.** A restore still saves only what a survivor knows to be committed, not its whole log. The rest may be of a term that
lost, and the shards' layers and the cuts may be of the term that won. It matters only once a majority is really gone.

**Tests.** `bucket/roster`, both.

**Cost.** `restore` reads the bucket before it refuses, and so needs the store for that. No format or protocol changed.

**Checked independently.** Under two writers, every process was killed 38 times, from 4 ms to 2 s into `safekeepers replace`, with the member alive or its disk gone, and
with or without the earlier `cluster.toml` put back. Each time `restore` refused, `up` came back with every acknowledged row, and the command finished when it was run again.

**Checked independently, among [mixed faults](L3-lost-manifest-restores-nothing.md).** Everything was killed during `safekeepers replace`, and two of three disks were lost, also after replacements and with the restore cut short. It held.

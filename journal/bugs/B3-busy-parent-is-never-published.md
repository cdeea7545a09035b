# B3: a parent with many busy partitions was never published again

**How it showed.** With 512 hash partitions, a trickle of updates and a slow store, the parent stayed where it was before the load.

**Cause.** A parent moved only in a cut that held none of its members back. Each member got a new job as soon as its last had ended, so they never stood at one position again.

**Fix.** The members' jobs for one position are a round: a cut takes all or none, and none begins another meanwhile. The parent is written whenever its members are at one
position, even if that is not the cut's. A round is given up when none of its jobs has ended for 20 s, or for 60 s if one was slow before.

**Test.** In the publisher: `partitions_move_together_unless_one_takes_long`. The whole case takes minutes, and is only in `tests/bugs`.

**Cost.** A quick partition waits up to a minute for a slow one. `Family::whole_at` may now name its own cut; the stored form is the same.

**Checked independently.** See [B2](B2-checkpoint-returns-early.md).

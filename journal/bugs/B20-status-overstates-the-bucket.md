# B20: the status overstated what a restore reaches

**How it showed.** With several shards, "In the store" showed positions that `restore --to` refused.

**Cause.** It was the greatest of all shards' positions, and only the first archives the log.

**Fix.** It is taken from the first shard and the safekeepers alone.

**Test.** `only_the_first_shard_says_how_far_the_log_is_in_the_store`, in `monitor`.

**Cost.** None.

**Checked independently.** With three shards under load, the first shard's replicas were killed in turn, six times. `restore --to --dry-run` reached
all 18 positions that the status showed. Both cases of the script pass, and the test fails without the fix.

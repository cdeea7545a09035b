# B109 to B114: backups, layouts and moving frames

All were found by independent testing: B109 of the clients, and the rest of the operator's tools.

| | How it showed | Cause | Fix |
|---|---|---|---|
| B109 | A moving average of long numerics over 100,000 rows took over 20 s | Arrow's `concat` kept the buffers of every value that had been in the frame | `interleave` keeps only those in use: 0.47 s, where PostgreSQL takes 0.30 |
| B110 | After an interrupted backup, the last whole one could not take the bucket's place | Its leftovers looked like the rounds after an old manifest that had been put back | That check passes over what `backup.json` lists as loose |
| B111 | `backup` waited for ever on a cluster of the last release | The page client takes another protocol for an upgrade that is under way | Commands that need a checkpoint say so at once |
| B112 | `backup nightly` failed the first time | The parent of a bare name is empty | The path is made absolute |
| B113 | A cluster restored while a prepared transaction held the superuser's row never came up | `up` stopped every node when it could not set the new password | It says so, and goes on with the old one |
| B114 | An option that was deleted from a layout stayed in force | `prepare` shared `up`'s rule, that what is left out is kept | It records what it applied, and undoes that first |

For B110, deleting the leftovers or writing the manifests from the index was rejected: a bucket that has served since can still hold a `backup.json`, and would be taken back to it.
No order of copying helps either, since the log between two nightly backups may have expired.

For B114, resetting every option was rejected. It would have shortened a retention that was set by hand, and so deleted the past.

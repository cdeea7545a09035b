# L16: an emptied pageserver adopted another history whose journal had expired

**How it showed.** As L15, with one shard. The safekeepers had trimmed the last commit, neither history had committed since, the other had outlived its retention, and the
pageserver's disk was empty. It adopted that history, and a transaction that committed afterwards had the other's row (`log/expired_history_looks_alike`).

**Cause.** With no commit in the safekeepers' log, the hash must be taken up from somewhere. It was taken from the oldest position, which was past where the two had parted.

**Fix.** The ledger keeps *landmarks*: what the hash was at the first record's end in each segment, and at each boot, since the last commit. The safekeepers' log begins at
the former or, after a restore, just before the latter, so it is compared from there. And the limit of 256 MB no longer applies to log without a commit.

**Test.** `bucket/forks`: `an_emptied_pageserver_tells_histories_apart_beyond_the_retention`, which fails without the fix, and also requires that its own history is adopted.
`…_that_parted_just_after_a_restore` is for the landmarks at boots, and `…_that_parted_far_back` for the longer comparison.
Both fail on 22a2756, the second in two runs of three. Neither was run with only its own part taken out.

**Cost.** At most 4,096 landmarks of 16 bytes, for 64 GB of log without a commit, in each snapshot. They follow the hash in format 2, and a snapshot without them is read as before.
An emptied replica may read all of the safekeepers' log.

**Checked independently.** A commit that only the other history had was missed: [L18](L18-a-commit-beyond-the-retention.md). No false alarm was seen: with that mend `bucket` passes, and so does `try-upgrade` from a6a0212, in all six ways.

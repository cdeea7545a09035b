# A restore asks for what is missing, and a copy goes on

## The problem

A bucket that is set up as the manual says keeps three days of deleted objects: by estimate five million at the peak. Every survey listed all their versions and held them, and `restore --to` took three surveys.
So did `up` after a clean stop, once. Measured at e56d42f9, for a dry run on one small table:

| Deleted objects | Pages listed | Peak memory |
|--:|--:|--:|
| 0 | 9 | 90 MB |
| 100,000 | 606 | 290 MB |
| 250,000 | 1,506 | 620 MB |
| 1,000,000, stopped before its end | 6,006 | Over 2 GB |

A copy of 12 TB takes three hours by estimate. It gave up after 2 to 4 s of `SlowDown`, which S3 sends while it scales a new prefix, or at one `RequestTimeout`. It then began again from nothing.

## Old versions

| Option | Verdict |
|---|---|
| List once, and share it among the surveys | A third of the time, and the same memory. At 2 to 5 s a page it is still 6 to 14 hours |
| Filter while listing | Mends only the memory |
| Ask by name for each object that a manifest names | 114,000 requests when nothing is missing |
| Leave the cuts' files deleted, since cuts can be made again | Past positions would be lost that today come back |
| **Ask by name for what is missing, and skip through the lake** | Taken |

The log is still listed whole, since [which hidden runs are this history's](../crates/pages/pageserver/src/restore/hidden_log.rs) goes by their neighbours. It has a few objects a minute.
A copy learns what is missing by reading it. A restore in place lists the visible objects. The files of retained cuts are known only by the number that their names begin with, so at the end of a page of garbage the listing jumps to the first such number in that directory.
That happens once, when the restore begins to write. With 100,000 deleted objects a copy lists no page of the lake's versions, and a restore in place at most four.

## Throttling

More repeats for every error would have a command hang for minutes on a store that is down. So only `SlowDown` and 429 are waited out, for ten minutes with pauses that grow to 5 to 10 s, and only by `backup` and `restore`: a node already repeats for ever, and tells `status`.
The pauses thin out the 256 requests under way, so there is no second mechanism for fewer at once.

## Going on

An attempt keeps what the last one wrote, once it has read it back against the manifest's checksums. That costs one transfer of the three. A list of finished objects on the local disk would cost none, but would trust a bucket that anyone may have touched in between. `backup` does the same.

**A wrong guess.** At first an object that was whole in the copy was kept even if the source had lost it since. `a_dry_run_and_a_restore_refuse_the_same_buckets` failed: the dry run refused, and the restore passed with no word of the loss. The source is now asked whether it still has it.

Nothing here was run at size, or on S3 itself. `restore/copy_of_a_large_bucket_is_not_finished` tests all three on a mock.

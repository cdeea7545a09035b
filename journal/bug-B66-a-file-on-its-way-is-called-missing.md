# B66: the publisher calls a file of its own missing

**Open, with no script.** It was found too late for one, or for a fix.

**How it showed.** With `--replicas 1 --pageserver-disk 32MB`, a table of `uuid[]` took about ten inserts of 12 MB, with checkpoints between them. The pageserver then logged once that the table
"is held back", because a data file "in the bucket is missing". Nothing had touched the bucket. The status had no problem afterwards, and `verify` agreed.
It showed in two of three runs on e60a70c, and not in one on ceb3d6a or in one on a6a0212. So it is not known whether it is new.

**Cause**, by reading alone. `TableDraft::compact` merges small files, starts the upload of the result, and may then compare that with an image. If the cache has not kept it, it is read from the bucket before it is there.
The job fails as for a lost file, which counts towards writing the table anew. a6a0212 starts its uploads in the same way.

**A fix to try.** Wait for that upload before entering images.

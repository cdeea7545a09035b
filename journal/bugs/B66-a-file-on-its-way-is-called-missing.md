# B66: the publisher called a file of its own missing

**How it showed.** With `--replicas 1 --pageserver-disk 32MB`, a table of `uuid[]` took about ten inserts of 12 MB, with checkpoints between them. The pageserver then logged once that the table
"is held back", because a data file "in the bucket is missing". Nothing had touched the bucket. The status had no problem afterwards, and `verify` agreed. It showed in two of three runs on e60a70c.

**Cause.** The publisher starts an upload and goes on, and relied on its cache for whatever it read again. If the cache had not kept the object, it was read from the bucket before it was there.
The job failed as for a lost file, so the table was written anew. There were three ways:

- A file that was just merged gives rows to an image.
- A row of such a file ends in the same job.
- A table's next job begins before the cut that would wait for the last job's files and deletion vectors.

**It is not new.** a6a0212 has all three, by reading.

**Fix.** A read of the bucket first waits for this process's upload of that key, if one is under way (`bucket::until_uploaded`). So no writer need know what it will read again. An upload that is abandoned ends the wait.

**Tests.** Three in `lake`'s `publisher/tests.rs`, one for each way, and one in `bucket.rs` for an abandoned upload. All four were seen to fail without the fix.
`columnar/file_on_its_way_is_called_missing` is the case above, with rows deleted all the while. It failed in three of three runs on 9498a74, and passed in two of two with the fix.
Without the deletes it passed once with the fix, but also twice without it, so that says little.

**Cost.** Such a read waits for the upload, where it failed before. No format has changed.

**Checked independently.** No fault was found. The script's load ran once on a store that in turn failed a fifth of its requests and stalled for up to 35 s.
During stalls the table was altered twice, and the publisher killed once. All twelve checkpoints ended, nothing was called missing, and `verify` agreed.
By reading, an upload has its room before anyone can wait for it, and shares none with reads. Its task ends the wait however it ends, even if it never ran.

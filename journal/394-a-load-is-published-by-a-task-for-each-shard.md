# A load is published by a task for each shard

**The problem.** More shards did not publish a load sooner. A table's job read one shard's stream to its end before the next, since a file's addresses must ascend, and encoded all rows on one thread.
So one shard at a time compared pages and decoded rows, on the quarter of its cores that large differences get, while the others stood eight pieces ahead and waited. No stripe can be imaged before a cut has it.
This was found by reading, before the run of [journal 393](393-250-gb-on-separate-machines.md), and built because 1.45 billion rows had 25 minutes.

| Option | Verdict |
|---|---|
| Shards work further ahead | Not built. A cut of a load has over 100 MB for each shard, and the one encoding thread stays |
| Encode a row group's columns side by side | Not built. The shards would still take turns |
| A shard writes a new stripe straight as its image | Not built. Comparing an image with the rows that differences gave is what checks both |
| **After 32 MB of new rows, each shard's stream gets a task with files of its own** | Chosen. A file already ended with its shard's stream, so there is one more at most |

Ended rows go back to the job, which alone changes older files. Each further task takes one of the turns that tables take, so the bound on memory stands, and one turn is left for another table.
The tasks share the job's account of memory and its blame. No format or protocol changes.

**What it gained.** Old and new were not run in turn. But all 1.45 billion rows were once written anew from ten shards, in about seven minutes. With seven tasks that made 103 MB of Parquet a second,
or over 4 million rows, on 2.7 cores of the publisher. The last shard ran alone, as every shard did before, and made about 0.6 million, though its host stole three cores.
A shard's part is not divided, so the slowest sets the end.

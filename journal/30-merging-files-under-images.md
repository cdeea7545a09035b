# Merging files while images are on their way

**The problem.** Each cut adds a file to each changed table. Images absorb those, but a few scattered changes to a large
table do not pay for an image for 12 hours, which is 4,000 files. So small files are merged too. An image at S replaces the
rows that were read up to S, and a file that was merged from both sides of S has some of each.

**First, wait.** Only files older than 12 cut intervals were merged, on the guess that no image is on its way for longer. One that
came too late was dropped, and made again. That is in "Name cuts by a stamp, merge small files, and let stripe images enter a cut".

The guess was wrong as soon as cuts were faster than manifests. With a cut every 100 ms and a retention of 4 s, a hot table kept 5 to 15
files, and in 120 s not one image entered: each was overtaken by a merge, and so was the next. A slow enough store would do the
same at the default pace, silently, with the table in the bucket twice for good.

**Then, remember.** A merged file's index has each row's position, and its listing the oldest for each stripe. Any image can take
its own rows out of any file, so there is no timing to get right, and the waiting is gone. The same test sees its images
enter. It costs 8 bytes a row in memory while a merged file's index is open, and merged files are small.

**The tiers** are below 256 KB, 2 MB and 16 MB of values, eight files or more at a time. Sizes are those in memory, not of the Parquet,
because the merge holds the rows and a few compressed bytes can stand for gigabytes. The publisher keeps what it writes in its own cache,
so a merge does not wait for the store.

A tier is also merged when it is mostly deleted rows. Without that, Kestrel's deleted rows went from 150,000 to over 500,000 when a few
stripes were imaged: a cut's file keeps a handful of rows of every other stripe, and all the rest stays in it, masked.

Before, a table under 64 MB was tidied by writing all of it anew inside a cut, and a larger one never.

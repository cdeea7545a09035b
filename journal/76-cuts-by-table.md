# Cuts by table, in a process of their own

## The problem

One thread of the pageserver wrote every table of a cut in turn, and any error dropped the cut. One timestamp that did
not read back stopped all cuts for good. A large table delayed the rest by all its time. A merge that ran away took the
pageserver, and so page reads, with it. And each cut held the whole catalog and every table's record.

`docs/limits.md` said that "no known value" could stop the cuts. That was true, and no design.

## What a cut does with a table that is not ready

- **Leave it out**, as unreadable tables were. Then it must be written anew when it comes back, which for terabytes is
  absurd, and its images lose their references.
- **Keep it as it was, and say so.** The cut records that table's own position. Every reader already goes from a cut's
  position to its own by a difference, so a query node needs nothing new.

We keep it. That bends "a cut is all tables at one position", so each reader that could mistake it is told: the Iceberg
catalog gives the table's own `tidemark.lsn` and a mark, and refuses one that is failing, since that might be days old.
A parent is served from the last cut that had all its partitions.

`tidemark checkpoint` waits for slow tables. For a failing one it could fail, hang or succeed. It succeeds and names the
table, because the commits are in the bucket as pages, and one role's bad value should not break an operator's script.

## Objects that no cut names yet

Garbage was "older than the oldest retained cut, and not in it". A table that is written across several cuts breaks that.
We could have copied its objects to new names at the end, or kept a list of them. Instead a cut records the oldest stamp
among the tables that it leaves unfinished, and the sweep stops there. It is one number, and it vanishes by itself.

## Thread, worker or node

- *Threads, with panics caught.* A stack overflow or the kernel's killer still ends the pageserver.
- *A node of its own.* It would need its own election, a place in `deploy` and in the status, and the manifests' format.
- **A child process of the uploader.** It inherits the generation that fences it, and ends when its socket closes.

A child can now die with a write of the head in flight, while its generation lives on. So every start rewrites the head,
with a counter, which makes the late write fail. And a table that kills the process would do so for ever, so each thread
notes in a file which table it is working on, and the next process leaves those alone for a while.

The cost is that the pageserver no longer has the publisher's files in its cache: an image fetches the files that it is
compared with. With several shards it always did.

## Many tables

A cut's object now has only the sections, of about 32 tables each, in which something changed. Tables go to sections by a
hash of their ids, since ranges of oids can be arbitrarily sparse. A node that starts cold reads up to one more round of
objects for it. Journal 78 has the figures for 20,000 tables.

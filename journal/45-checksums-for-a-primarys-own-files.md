# Checksums for a primary's own files

## The problem

Cached pages had checksums, and nothing else in a primary's directory did. PostgreSQL believes whatever it reads from
`pg_xact` or `pg_multixact`, and a vacuum or an update then acts on it, in the log, for good. No test had shown that: the
faults flipped bits only in the cache, and in a small cluster PostgreSQL keeps all commit status in memory. It was on our
list of what no test checks. A full disk was as bad in another way: PostgreSQL reports the error and keeps the lease.

## Options

| Option | Against |
|---|---|
| Keep those files in memory | Commit status and multixacts can be gigabytes, and temporary files are there because memory is short |
| Put a checksum after each block in the file | Every size and offset that PostgreSQL sees would have to be translated |
| A table of sums in shared memory | It needs locks and a bound, for files of any size |
| **A file of sums beside each, named by its inode** | One more system call for each block, and three for each open |

A sort of a million rows in 1 MB of memory took its backend 0.44, 0.53 and 0.41 s of CPU time, against 0.40, 0.39 and
0.48 s before, in alternating runs on a busy machine.

Files that PostgreSQL reads through the C library's streams bypass the shim, so they are checked whole when they are
opened, and summed when they are renamed into place. Two things were mapped and so could not be checked, the shim
itself and the table of shared memory segments. Both are now in memory.

## What was guessed wrong

- "PostgreSQL never reads a block while it is written" has an exception. A free-space map is extended without a lock that
  its readers take, so a reader could see a new block before its sum and end a healthy primary. The sum is now written first.
- A postmaster that exits while it starts is taken to have refused `ALTER SYSTEM`'s settings, which the next boot then
  leaves out. Damage must not have that effect, so it ends the process by a signal.

## A sequence's value that left in an error

The gate writes the log behind a sequence's value before a reply that may show one. It skipped that while an error was
being sent, because locks may be held then. So `invalid input syntax for type integer: "(1)"`, or a constraint's "Failing
row contains (1)", showed a value that was drawn again after a failover. The tests looked only at rows. Our first test
of this passed without the mend: the message that follows the error does write the log, microseconds later. The test
in `gate` takes the majority away first.

The fear was too wide. Writing the log under a buffer's lock is what PostgreSQL does at every eviction, and the log's own
locks are held only in critical sections. Every error and notice now writes the log first. The two cases in which that is
impossible, a panic and the signal to quit, send nothing that was waiting.

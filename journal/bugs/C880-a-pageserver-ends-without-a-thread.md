# C880: a pageserver ended when the machine had no thread to give

**Found by** [the promise check of 3632babf](../482-the-promise-check-of-3632babf.md), on a machine that had run out of process ids. An audit of the tests named it as a cause of failures by chance.

**How it showed.** Both pageservers aborted within seconds, with `failed to spawn thread`.

**Cause.** The search for changed blocks started threads with `Scope::spawn`, which panics. The same mistake was in every node: tokio's `spawn_blocking` panics if its pool has no thread and can start none,
and the pool ends a thread that has been idle for 10 s.

**Fix.** The search does a share itself if it gets no thread. Each node's main runtime, and the pageserver's for chores, is given an empty task each second, so it always has a thread. Work then queues, and each later task asks the machine again.

**Not chosen.** Keeping idle threads for good would hold up to 512 in each node, which is what makes a machine run out. A parked thread would avoid the panic, but serve no work.

**Cost.** A wake-up each second for each of those runtimes. A node that starts without threads still fails. So can a primary that begins to watch its disk, and the query node's and publisher's own runtimes were not changed.

**Test.** `pageserver/ends_without_a_thread`, which refuses one pageserver all new threads for 27 s. At 6473b158 it fails in the search. The pool's panic is known from tokio's source, and was not seen by itself.

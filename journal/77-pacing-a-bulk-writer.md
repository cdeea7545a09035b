# Pacing a bulk writer

## The problem

With each table moving by itself, a fresh read of an untouched table still waited 11 s during an `UPDATE` of 5 million
rows. A second run, which waited 4.7 s, showed why. One backend wrote WAL faster than a pageserver's one thread applied it, the lag grew to
127 MB, and a query at `latest` must wait for all WAL before it, whoever wrote that. (A development build, on a machine at
a load of 60 to 80. A small machine looks the same.)

The throttle that we had began at 128 MB, and slows the WAL stream as a whole, so it would have slowed every commit too.

## Options

- **Apply WAL faster.** Worth doing, but there is always a slower pageserver or a second bulk job.
- **Let a query skip other tables' WAL.** Commit records are in the same stream, so someone must still read through it.
- **Slow just the transactions that write in bulk**, from a lag of 4 MB on. That is what we do.

The hard part is where such a backend may sleep. It must hold no lightweight lock, or it stops others.

- *In our `pwrite`.* It holds the relation's extension lock or a buffer's lock there.
- *In the executor's hooks.* They miss `COPY`, index builds and rewrites.
- *In a signal handler, if no lightweight lock is held.* It could still hold a spinlock.
- **Where PostgreSQL processes interrupts.** That is safe by definition, and every long operation passes there. It has no
  hook, but the handling of parallel workers' messages resets a memory context, and contexts have callbacks.

That leans on a private name, `HandleParallelMessages`. If it is not found, nothing is paced and a test fails. It costs
nothing while there is no lag, since only then are backends signalled.

## What it costs

A bulk job runs no faster than the pageservers take it in, and holds its row locks for that much longer. It waits at most
200 ms for each 20 ms that it runs, so it ends even if others keep the lag up. A job made of many short transactions is
not paced, and meets only the old throttle.

In the same trial afterwards, at a load of 25 to 30, the sampled lag was at most 5.4 MB and no read waited 500 ms. The
loads differ, so that shows the mechanism and no ratio.

On a quiet machine beside Kestrel's job the sampled lag stayed under 13 MB for every job. But pacing by the pageservers' lag does not protect
commits: their p99 rose from 11 ms to 152 during an update of 5 million rows ([benchmarks](runs-of-the-benchmarks.md#large-jobs-beside-kestrels)). That is open.

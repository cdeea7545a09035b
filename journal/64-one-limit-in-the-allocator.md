# One limit, in the allocator

## The problem

A statement from a role with no grant overflowed the query node's stack. Another went on planning after its timeout, past 4 GB
with `--query-memory 256MB`. That option counted only what DataFusion's operators declare, and a timeout only stopped waiting.
Our tests had tried the large things that we had bounded, and had believed the node's own metric.

## Options

**A bound on each thing.** We had a dozen. Both samples went around them.

**A process for each statement**, which the kernel can limit and kill. It is the only way that is complete. But every scan would
cross to it, or the tail and the caches would have to be in shared memory. Not built.

**Count in the allocator, and stop at checkpoints.** This is stable Rust. But DataFusion's planner has no checkpoints, and one call
into Arrow can ask for anything. In our list, a window over a cross join asks for 298 GiB at once.

**The same, and refuse the allocation.** Chosen. Whatever nobody thought of still allocates. The allocator returns null, and Rust's
hook for that unwinds the statement. The [README](../crates/common/quota/README.md) says which allocations are refused, and why those are safe.

## The cost

The hook is not stable Rust. A wrapper around the compiler turns it on for the one crate. Without it the build still works, with
checkpoints alone, and the node warns. The wrapper was first written for `sh`, which dropped cargo's variables with hyphens in their names.

Each allocation has two more bytes. A loop of allocating and freeing took 19 to 21 ns without the counting and 21 to 28 ns with it,
in three alternate runs at a load of 40 on 32 shared cores. The effect on whole queries, and that of the C library's changed settings,
was not measured.

Stacks are not the allocator's. Plans check their depth when they are made, and text is measured before it is parsed.

## What we got wrong

- *Freed memory is free.* The C library kept about 85 MB of a limit of 128, in the tops of its heaps, until its fast bins were turned off. So
  what is free is taken from the kernel's count, not ours.
- *Parsing takes 600 bytes a token.* It takes up to 4,000, and a node reached 400 MB of 256.
- *Shares leave room.* Each holder may have three times what it leaves, but four that come in turn leave a 256th, and a small query
  failed. Now the largest gives way to a modest one.
- *A cache's memory is nobody's.* A sort kept columns that the cache had dropped, was charged for none, and did not spill.
- *All that grows is refused soon.* Copying a tree allocates only small vectors of fixed length, which are never refused. It took a
  node to 263 MB, and has a checkpoint now.
- *DataFusion spills when it is refused.* It fails if it has nothing to spill, and counts a shared buffer once for each batch. A sort
  of 65 MB declared gigabytes. It is now refused only while it holds something, and by what it really holds.
- Files on their way from the bucket were whole in memory, up to 96 MB each. They go straight to disk.

## What it shows

`tests/analytic/hostile.txt` has 77 statements. These are from the development build, at loads of 50 to 70 on 32 shared cores.

| With 256 MB, for 30 s | Statements | Peak resident | A small query beside them |
|---|---|---|---|
| 4 sessions | 235 | 221 MB | 397 of 397 answered |
| 24 sessions | 1,713 | 233 MB | 136 of 145 answered; the rest got 53200 |

One at a time with 16 GB and a timeout of 3 s, the node's CPU was quiet within 0.8 s of each error; the slowest were freeing
gigabytes. One statement printed a row nested in rows for 40 s on its session's own thread, where no timer could reach it. Timeouts
and cancels now stop that work from another thread.

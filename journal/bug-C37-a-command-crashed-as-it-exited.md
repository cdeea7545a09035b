# C37: a command crashed as it exited

**How it showed.** Once, `tidemark status --json` failed in a test without a word. The kernel's log had a segmentation fault in glibc, at code that reads like `pthread_detach`.

**Cause.** Shutting the runtime down in the background tells all its threads to end, and detaches them meanwhile. glibc reads a thread's descriptor after it has marked it detached, and the thread may have freed it by then.

**Fix.** The runtime is left as it is, and its threads end with the process (`main.rs`). Nothing waited for them before either.

**Test.** None, since the window is one instruction. With `pthread_detach` replaced by a counter, a command called it once for each thread before, and now does not. Checked independently, by reading only: nothing was found.

**Cost.** None.

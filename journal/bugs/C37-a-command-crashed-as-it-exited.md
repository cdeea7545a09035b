# C37: a command crashed as it exited

**How it showed.** Once, `tidemark status --json` failed in a test without a word. The kernel's log had a segmentation fault in glibc, at code that reads like `pthread_detach`.

**Cause.** Shutting the runtime down in the background tells all its threads to end, and detaches them meanwhile. glibc reads a thread's descriptor after it has marked it detached, and the thread may have freed it by then.

**Fix.** The runtime is left as it is, and its threads end with the process (`main.rs`). Nothing waited for them before either.

**Test.** `command`: `a_command_detaches_no_thread_that_it_has_told_to_end`. The window is one instruction, so `late_detach.c` widens it to a second. It fails without the fix.
With `pthread_detach` replaced by a counter, a command called it once for each thread before, and now does not. Checked independently, by reading only: nothing was found.

**Cost.** None.

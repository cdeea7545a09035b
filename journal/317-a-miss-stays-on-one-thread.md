# A miss stays on one thread at each end

**The problem.** A profile of the supervisor and the pageservers under misses had no large item but decompression, at 10 to 14%, and the scheduler, at 11 to 14%.
The supervisor only passes a page on, and took about 100 µs of CPU for it, as much as the pageserver that made it. Its task for the backend and that for the connection ran on any of
the runtime's threads. The pageserver sent every request to another thread unless it was the only one in flight. Redo was under 5%.

**The choice.**

- The supervisor has a *lane* for each four cores, up to eight: one thread, with its own connection to each pageserver. Which replica is preferred stays shared.
  One thread for all would bound parallel scans, and the pageserver's side of its one connection.
- The pageserver first tries one page on the connection's thread with `RWF_NOWAIT`. If the kernel lacks the bytes, another thread waits for them. Always reading
  in place would put a cold disk's reads in a row. Beyond 16 requests in flight all go to other threads, as they do on a file system that refuses the flag.

| For each miss | 1 client, before | After | 16 clients, before | After |
|---|--:|--:|--:|--:|
| Times that a thread of the supervisor slept | 5.4 | 3.4 | 1.8 | 2.0 |
| Of a pageserver | 2.1 | 1.9 | 2.0 | 0.9 |
| µs from a request's arrival at the pageserver to its answer | 79 | 124 | 511 | 109 |

So the lanes' gain was seen only with one client. These are single runs on an overloaded machine, and "after" is a debug build, so its CPU time says nothing. The gain in CPU has yet to be measured.

**Not tried.**

| | Why it may pay |
|---|---|
| The position that a miss waits for, by page | It is now the newest of any evicted page, so with a small cache all misses wait when ingest stalls |
| Keeping served pages in the pageserver | Under the job a page was made from ten versions, in several layers |
| `lz4_flex` without its safe decoder | A part of that 10 to 14% |
| One `recv` for an answer's head and page | Two of a backend's system calls |

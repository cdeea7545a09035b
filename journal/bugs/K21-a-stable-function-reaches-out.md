# K21: a stable function reached files and the network

**Found by** reading the documented limits.

**How it showed.** Once declared stable, `pg_read_file` and `dblink` worked in the row store.

**Cause.** A compiled function was judged by its declaration.

**Fix.** The shim's `sandbox.c` denies a backend new sockets, and by Landlock all files but its own and what is installed. A list of known libraries would have refused every other extension.
Without Landlock, files stay in reach. Code that makes its own system calls can still open a socket.

**Test.** `tests/bugs/analysts/stable_function_reaches_files_and_network.sh`, which fails at 1669b5b.

**Open without Landlock.** `tests/bugs/analysts/stable_function_reaches_files_without_landlock.sh` is expected to fail. A seccomp filter answers the cluster's call with `ENOSYS`, as such a kernel does, and `pg_read_file` then reads the script's file. No real kernel without it was tried.

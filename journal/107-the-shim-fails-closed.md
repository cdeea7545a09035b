# The shim fails closed

The shim replaces calls of the C library. 18 reads with `preadv`, extends with `posix_fallocate` and can copy with `copy_file_range`.
A shim that only compiled would have let those through to files that hold no data, and PostgreSQL would have read zeros.

**Two defences.** `c/variants.c` sends each of those calls to the code that the plain call uses, or refuses it. And before a primary starts,
`src/imports.rs` reads the server's imported symbols. Each file or socket call among them must be one that the shim defines, or one of eight that are listed with a reason.
The list of defined calls is read from the built library, so it cannot go stale. conda-forge's build showed why it is needed: it is linked against an older
C library, and imports `__xstat` where Debian's imports `stat`.

A system call filter would also catch what extensions do. It was not built: it cannot tell a relation's descriptor from another.

**`io_method` is pinned to `sync`.** `io_uring` passes the C library by. I/O workers would fetch pages in another process than the one that
can be cancelled, and knows its own read-ahead. Whether they would gain anything is not measured.

**18 reads in a critical section,** even with `sync`. There an error is a panic, and a cancel is ignored. On 15, a fetch that waits for a pageserver
raises its error on the spot. On 18 it makes the read fail. PostgreSQL then leaves the section and reports a failed read, and a callback on that report raises ours in its place,
with the same SQLSTATE as on 15.

**Login triggers are refused.** A pooled session does not log in to the backend that serves it, so a trigger that audits or denies logins would miss some.

At first no test cancelled such a read, and [it could not be](bugs/B99-a-read-that-could-not-be-cancelled.md).

# K21: a stable function reached files and the network

**Found by** reading the documented limits.

**How it showed.** Once declared stable, `pg_read_file` and `dblink` worked in the row store.

**Cause.** A compiled function was judged by its declaration.

**Fix.** The shim's `sandbox.c` denies a backend new sockets, and by Landlock all files but its own and what is installed. A list of known libraries would have refused every other extension.
Without Landlock, files stay in reach. Code that makes its own system calls can still open a socket.

**Test.** `tests/bugs/analysts/stable_function_reaches_files_and_network.sh`, which fails at 1669b5b.

## Without Landlock

**Mended.** The row store then believes only a function's authors (`declarations.c`). A built-in is judged by `postgres.bki`, which is read once at the start. Another compiled function must be a member
of an extension, with a row from the transaction that made it a member or last updated the extension.

| Not taken | Why not |
|---|---|
| Membership alone | The script alters a built-in, and `ALTER FUNCTION` works on a member too |
| A built-in's `xmin` | initdb and every `GRANT` write those rows too |
| Refusing each member whose row is newer | `GRANT ... ON ALL FUNCTIONS` is common, and would take all extensions from the row store |
| Replacing `open` in the shim, as `socket` is | The C library has dozens of other ways to a file |

**Left.** A member that is both altered and granted passes, if its extension had left it to PUBLIC. A function that only an earlier update of its extension replaced is refused.

**Test.** `query/stable_function_reaches_files_without_landlock` shows four calls at e56d42f9. A seccomp filter answers the cluster's call with `ENOSYS`, as such a kernel does. No real kernel without it was tried.

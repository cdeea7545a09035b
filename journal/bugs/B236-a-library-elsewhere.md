# B236: the row store cannot load a library from elsewhere

**Found by** independent testing of the analytic endpoint's fixes. A C function whose library is outside PostgreSQL's directories gives 42501.

**Cause.** K21's fix lets the row store open only installed files and its own.

**Fix.** Before it shuts itself in, a backend reads where its database's compiled functions have their libraries, and `dynamic_library_path`. It leaves the shared libraries in those directories readable, and no other file there.

| Not taken | Why not |
|---|---|
| Allowing the whole directory | It may be a home directory, or `/tmp` |
| Shutting the backend in at the first compiled call | The sandbox would rest on the hooks that it is there to back up |

**Cost.** One scan of `pg_proc` for each query in the row store.

**Limit.** A library that needs another from a third place still fails, with the loader's error.

**Test.** `tests/bugs/reports/library_elsewhere_is_out_of_reach.sh`.

# B768: the guide's command for the stream never returned, and Ctrl-C stopped the cluster (mended)

**Who found it.** Independent testing as a platform team in its first week.

**Cause.** The guide and the server's hint gave `tidemark up --set wal_level=logical` with no `--detach`.

**Fix.** Both have it. Returning at once from a cluster that was running was considered, but a supervisor that runs `up` in the foreground relies on its staying.

**Cost.** None. **Test.** `commands/guide_to_the_stream_stops_the_cluster.sh` runs the command that the server advises.

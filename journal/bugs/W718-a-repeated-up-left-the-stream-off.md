# W718: `up --set wal_level=logical`, run again, succeeded and left the stream off (mended)

**Who found it.** Independent testing as a platform team in its first week.

**How it showed.** The first run was refused for an unlogged table's rows, or interrupted. Each later one exited 0 and restarted nothing, and `status` said that all was well.

**Cause.** `up` saved the file first, and knew of stale primaries only by comparing its options with that file.

**Fix.** Each primary says in its status with which of the stream's settings it was started. `up` restarts the primaries if one differs from the file, and `status` names it, in a deployment too. A primary that does not say is taken to have what the file had before.

**Considered.** A digest of all PostgreSQL's settings. Only these three change under load, and machines may rightly differ in the others.

**Cost.** One more request to each primary in `up`.

**Test.** `commands/repeated_up_leaves_the_stream_off.sh`.

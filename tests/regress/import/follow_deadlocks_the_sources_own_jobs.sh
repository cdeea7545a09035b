#!/usr/bin/env bash
# Bug: B153
# State: mended
# Promised: `import --follow` moves a running database. The only cost to the source that the manual names is its WAL.
# For as long as it follows, it runs `pg_dump --schema-only` at the source every 10 s, and at once again if that times out.
# That locks each table in turn, and waits 10 s for one while it holds the earlier ones. So an application's transaction
# that reloads two tables (TRUNCATE, fill, TRUNCATE, fill) is aborted with "deadlock detected", though it is the only client.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
q $SOURCE/postgres -c "CREATE DATABASE shop" &&
    q $SOURCE/shop -c "CREATE TABLE lane (id int PRIMARY KEY); CREATE TABLE rate (id int PRIMARY KEY)" || exit 2
# The sleep stands for a load that takes that long.
job() { q $SOURCE/shop 2>&1 >/dev/null <<<"BEGIN; TRUNCATE rate; INSERT INTO rate VALUES (1); SELECT pg_sleep($1);
                                           TRUNCATE lane; INSERT INTO lane VALUES (1); COMMIT"; }
job 15 || exit 2; echo "control: with nothing following, the job commits"
follow shop || exit 2
for seconds in 15 17; do
    said=$(job $seconds) && echo "while followed, the job commits" || bad "while followed, the source's own job fails: $said"
done
grep -m 1 -A 4 'deadlock detected' "$DIR/pg/log" | cut -c 1-200
exit $FAILED

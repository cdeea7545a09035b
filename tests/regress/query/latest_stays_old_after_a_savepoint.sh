#!/bin/bash
# Bug: W21
# State: mended
. "$(dirname "$0")/../lib.sh"
# docs/promises.md: "`latest` includes every commit acknowledged before it began, or fails". A block that reads an old position
# inside a savepoint, as a driver's nested transaction does, and rolls back to it, gets its setting back but not its position.
# It then answers at `latest` without a commit that was acknowledged before the block began. SET, RESET and set_config are
# refused with 25001 for that very reason. A refusal of any step, a fresh answer, or a setting that stays old would be right.
up
q "$OLTP" -c "CREATE TABLE booking (id int)" || exit 2
old=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()"); q "$OLTP" -c "INSERT INTO booking VALUES (1)" || exit 2
ask="SELECT current_setting('tidemark.read_at') || ' ' || count(*) FROM booking"
[ "$(q "$OLAP" -c "BEGIN ISOLATION LEVEL REPEATABLE READ" -c "SAVEPOINT s" -c "SET LOCAL tidemark.read_at = '$old'" -c "ROLLBACK TO s" -c "$ask")" = "latest 1" ] || echo "the control is refused"
answer=$(q "$OLAP" -c "BEGIN ISOLATION LEVEL REPEATABLE READ" -c "SAVEPOINT s" -c "SET LOCAL tidemark.read_at = '$old'" -c "$ask" -c "ROLLBACK TO s" -c "$ask" 2>&1)
echo "$answer"
grep -qx "latest 0" <<<"$answer" && bad "at latest, a booking that was acknowledged before BEGIN is missing"
exit $FAILED

#!/bin/bash
# Bug: B313
# State: mended
# Promised: only a bulk writer is slowed. PostgreSQL 15 processes interrupts while it extends a table that others wait to
# extend, and a load rested there, so that every other writer of the table waited too.
. "$(dirname "$0")/../lib.sh"
up --safekeepers 1 --pageserver-memory 2GB --query-memory 1GB --primary-cache 256MB
q "$OLTP" -c "CREATE TABLE t (n int, filler text) WITH (autovacuum_enabled = off)" -c "CREATE TABLE ended ()" || exit 2
q "$OLTP" -c "DO 'BEGIN LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END'" 2>/dev/null &
LOADS=()
for _ in 1 2 3 4 5 6; do
    q "$OLTP" -c "INSERT INTO t SELECT n, repeat('x', 1900) FROM generate_series(1, 4000) n" \
        -c "INSERT INTO ended DEFAULT VALUES" & LOADS+=($!)
done
# The wait event, which is that of any extension, must be the same before and after the look at the locks.
RESTING="SELECT pid FROM pg_stat_activity WHERE wait_event = 'Extension' AND query LIKE 'INSERT%'"
q "$OLTP" >"$DIR/seen" <<SQL || exit 2
CREATE TEMP TABLE seen (rests int, holds int);
DO \$\$ DECLARE before int[]; holders int[]; streak int := 0; last int[]; BEGIN
    WHILE (SELECT count(*) < 6 FROM ended) LOOP
        PERFORM pg_sleep(0.005), pg_stat_clear_snapshot();
        before := ARRAY($RESTING);
        holders := ARRAY(SELECT pid FROM pg_locks WHERE locktype = 'extend' AND granted AND pid = ANY (before));
        PERFORM pg_stat_clear_snapshot();
        holders := ARRAY($RESTING AND pid = ANY (holders));
        streak := CASE WHEN holders <> '{}' AND holders = last THEN streak + 1 ELSE 0 END;
        last := holders;
        INSERT INTO seen VALUES (cardinality(before), (streak >= 2)::int);
    END LOOP;
END \$\$;
SELECT coalesce(sum(rests), 0) || ' ' || coalesce(sum(holds), 0) FROM seen;
SQL
wait "${LOADS[@]}"
read -r rests holds <"$DIR/seen"
echo "seen resting $rests times, and $holds times for long under the lock"
[ "$holds" = 0 ] || bad "a load rests while it holds the table's extension lock"
exit $FAILED

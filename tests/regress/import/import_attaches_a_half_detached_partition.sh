#!/bin/bash
# Bug: W166
# State: mended
# Promised: the copy equals its source (docs/migrating.md).
# After DETACH PARTITION CONCURRENTLY was cancelled, the parent no longer shows that partition's rows. A dump attaches it again.
# So the rows are back in the copy. The control's detach is finalized. A refusal would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
for it in control copied; do q "$SOURCE/postgres" -c "CREATE DATABASE $it" && q "$SOURCE/$it" -c "
    CREATE TABLE sale (year int PRIMARY KEY, amount int) PARTITION BY LIST (year); CREATE TABLE old PARTITION OF sale FOR VALUES IN (2020);
    CREATE TABLE new PARTITION OF sale FOR VALUES IN (2027); INSERT INTO sale VALUES (2020, 100), (2027, 1)" || exit 2; done
await() { until [ "$(q "$SOURCE/$1" -c "SELECT EXISTS (SELECT FROM $2)")" = t ]; do sleep 0.1; done; }
half_detach() { local reader detach
    q "$SOURCE/$1" -c "SELECT pg_sleep(100) FROM sale" 2>/dev/null & reader=$!
    await "$1" "pg_stat_activity WHERE wait_event = 'PgSleep'"
    q "$SOURCE/$1" -c "ALTER TABLE sale DETACH PARTITION old CONCURRENTLY" 2>/dev/null & detach=$!
    await "$1" "pg_inherits WHERE inhdetachpending"
    q "$SOURCE/$1" -c "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE 'ALTER TABLE%'" >/dev/null; wait $detach
    q "$SOURCE/$1" -c "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'" >/dev/null; wait $reader; }
same() { local there here; tm "$1" "$SOURCE/$2" >"$DIR/said" 2>&1 || { tail -n 1 "$DIR/said"; [ "$2" != control ]; return; }
    there=$(q "$SOURCE/$2" -c "SELECT sum(amount) FROM sale") && here=$(q "${OLTP%/*}/$2" -c "SELECT sum(amount) FROM sale") || exit 2
    echo "$2: $there at the source, $here in the copy"; [ "$there" = "$here" ]; }
half_detach control; q "$SOURCE/control" -c "ALTER TABLE sale DETACH PARTITION old FINALIZE" && same import control || exit 2
half_detach copied; same import copied || bad "import attached the partition again"
exit $FAILED

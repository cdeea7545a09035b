#!/usr/bin/env bash
# Bug: C48
# State: mended
# Promised: `import --follow` applies the source's transactions, also to a table with no key, where each change scans it (P121, import's LIMITS.md).
# While the copy works on one statement, nobody reads pg_recvlogical's pipe, so it sends no status. If that lasts for the source's
# wal_sender_timeout, and the rest of the transaction does not fit in the sockets, the source ends the stream. Each retry does the same.
# Here one transaction deletes 500 rows of a table with no key, and loads 30 MB into another. A timeout of 15 s stands for the
# default of 60 s (TIMEOUT=60 DELETES=1500 has that). The control has no timeout.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up; TIMEOUT=${TIMEOUT:-15}
move() { rm -f "$DIR/follow.log"; local db=$1 began
    q $SOURCE/postgres -c "CREATE DATABASE $db" -c "ALTER SYSTEM SET wal_sender_timeout = '$2s'" -c "SELECT pg_reload_conf()" >/dev/null &&
        q $SOURCE/$db -c "CREATE TABLE event AS SELECT generate_series(1, 400000) n; ALTER TABLE event REPLICA IDENTITY FULL;
                          CREATE TABLE archive (id int PRIMARY KEY, body text)" && follow $db || exit 2
    q $SOURCE/$db -c "DELETE FROM event WHERE n > 400000 - ${DELETES:-500}; INSERT INTO archive SELECT g, repeat('x', 1000) FROM generate_series(1, 30000) g" || exit 2
    began=$SECONDS
    until [ "$(q "${OLTP%/*}/$db" -c "SELECT count(*) FROM archive")" = 30000 ]; do sleep 1
        (($(grep -c 'due to replication timeout' "$DIR/pg/log") < 3)) || return 1; ((SECONDS - began < 400)) || exit 2; done
    TOOK=$((SECONDS - began)); echo "$db: applied in $TOOK s"; kill $FOLLOWER; wait $FOLLOWER; return 0; }
move control 0 && ((TOOK > TIMEOUT + 3)) || { echo "on so fast a machine, raise DELETES"; exit 2; }
move shop $TIMEOUT || bad "three attempts at the same transaction were cut off: $(grep -m 1 'Trying again' "$DIR/follow.log")"
exit $FAILED

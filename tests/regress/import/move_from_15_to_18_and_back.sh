#!/bin/bash
# Bug: B131
# State: mended
# Cases: FROM=tidemark, FROM=stock
# Promised: the same two commands move a running database from a cluster on 15 to one on 18, across a failover of the source.
# A stock source can then subscribe to the cluster, and so stays a way back (docs/migrating.md).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
also_stop() { kill ${FOLLOWER:-} ${WRITER:-}; ctl pg -m immediate stop; "$BIN" down --now --dir "$DIR/old"; }
old() { "$BIN" "$@" --dir "$DIR/old"; }
up --postgres 18 --set wal_level=logical; COPY=${OLTP%/*}/shop
if [ "$FROM" = stock ]; then stock 15; else
    old up --detach --port $((${PORT:-7400} + 100)) --postgres 15 --query-nodes 0 --set wal_level=logical >/dev/null 2>&1 && SOURCE=$(old status --json | python3 -c "import json, sys; print(json.load(sys.stdin)['oltp_url'])") || exit 2
    SOURCE=${SOURCE%/*}
fi
q "$SOURCE/postgres" -c "CREATE ROLE app" -c "CREATE DATABASE shop OWNER app" && q "$SOURCE/shop" -c "SET ROLE app;
    CREATE TABLE booking (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, kg int); INSERT INTO booking (kg) SELECT generate_series(1, 20000)" || exit 2
WRITE="INSERT INTO booking (kg) VALUES (1); UPDATE booking SET kg = kg + 1 WHERE id = 7"; SUMS="SELECT count(*), sum(kg), max(id) FROM booking"
same() { local until=$((SECONDS + 120)); until [ "$(q "$SOURCE/shop" -c "$SUMS")" = "$(q "$COPY" -c "$SUMS")" ]; do ((SECONDS < until)) || return 1; sleep 0.2; done; }
while [ ! -e "$DIR/stop" ]; do q "$SOURCE/shop" -c "$WRITE" 2>/dev/null; sleep 0.05; done & WRITER=$!
follow shop || { bad "it cannot be followed"; exit 1; }
[ "$FROM" = stock ] || old handover || exit 2
q "$SOURCE/shop" -c "CREATE INDEX by_kg ON booking (kg)" && touch "$DIR/stop" && wait "$WRITER" || exit 2
same || bad "the copy does not follow: $(tail -n 3 "$DIR/follow.log")"

q "$SOURCE/postgres" -c "ALTER DATABASE shop SET default_transaction_read_only = on" || exit 2
tm cutover "$SOURCE/shop" || { bad "the cutover fails"; exit 1; }
same && [ "$(q "$SOURCE/shop" -c "SELECT count(*) FROM pg_replication_slots")" = 0 ] || bad "the two differ, or a slot is left"
if [ "$FROM" = stock ]; then
    q "$COPY" -c "CREATE PUBLICATION back FOR ALL TABLES" && q "$SOURCE/shop" -c "SET default_transaction_read_only = off" \
        -c "CREATE SUBSCRIPTION back CONNECTION '$COPY' PUBLICATION back WITH (copy_data = false)" || bad "the source cannot subscribe"
fi
q "$COPY" -c "$WRITE; DELETE FROM booking WHERE id = 9" || bad "the copy takes no writes"
[ "$FROM" = tidemark ] || same || bad "the way back lacks the cluster's writes"
exit "$FAILED"

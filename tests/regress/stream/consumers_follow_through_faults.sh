#!/bin/bash
# State: mended
# Cases: PG=15, PG=18
# pg_recvlogical and a stock subscriber follow writers of every kind through the gateway. `tests/promises/check --stream` is the long form.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/slots.sh"
small_up --set wal_level=logical
coproc STREAMS { "$PY" "$HERE/lib/streams.py" "$OLTP" "$DIR/streams"; }
PID=$STREAMS_PID; exec 6<&"${STREAMS[0]}" 7>&"${STREAMS[1]}"; eval "exec ${STREAMS[1]}>&-"; also_stop() { kill "$PID"; }
caught_up() { local late; read -r late <&6 || exit 2; [ "$late" = late: ] && echo "ok: $1" || { bad "$1: $late"; tail "$DIR"/streams/*.log; exit 1; }; }
after() { "$@" >/dev/null 2>&1 7>&-; ask_within 120 "SELECT 1" >/dev/null || exit 2; echo >&7; caught_up "$*"; }
freeze_leader() { local pids; pids=$(pids "$(leader)"); kill -STOP $pids; ask_within 120 "CREATE TABLE IF NOT EXISTS t ()"; kill -CONT $pids; }
kill_all() { crash "$@"; WAIT=120 start "$@"; }
caught_up "the first copy"
after failover
after tm handover
after freeze_leader
after kill_all gateway-1
after kill_all safekeeper-{1,2,3} pageserver-{1,2} primary-{1,2}
after tm restart
exec 7>&-; cat <&6; wait "$PID" || bad "events are missing or invented"
exit $FAILED

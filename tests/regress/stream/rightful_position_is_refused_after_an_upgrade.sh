#!/bin/bash
# Bug: B831
# State: open
# Needs: release 6473b158
# Promised (docs/stream.md): "A slot survives failovers, handovers, restarts and splits with no gap ... the consumer connects again".
# What happens: a branch is being upgraded. The new primary leads while a slot is idle, and notes its bound. The old one then leads again, as after a failover,
# streams beyond that bound, and logs the slot with the padding as it found it. The new one then refuses the consumer's own position, and tells it to forget that.
# The control: a slot that was made in the old primary's last term.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/slots.sh"
NEW=$BIN; BIN=${OLD:?}
now() { sql "SELECT pg_current_wal_lsn()"; }
hand_over() { tm handover >/dev/null || exit 2; }
# It confirms nothing, as a consumer that is ended between two reports.
read_all() { pg_recvlogical -d "$OLTP" -S "$1" --start -n -F 0 -s 0 -f "$DIR/$1" 2>/dev/null & local reader=$!
    must "INSERT INTO t SELECT generate_series(2, 1000)"; eventually "$1 is streamed" 1 grep -scm 1 ':1000$' "$DIR/$1"; kill -9 $reader; wait $reader; } 2>/dev/null
goes_on() { [[ "$(timeout 60 pg_recvlogical -d "$OLTP" -S "$1" --start -n -f - -I "$2" -E "$(now)" | rows_in)" == *7 ]]; }
small_up --set wal_level=logical --query-nodes 0
tm down && mv "$DIR/c" "$DIR/parent" && "$BIN" branch create b --dir "$DIR/parent" --into "$DIR/c" --port $((${PORT:-7400} + 100)) >/dev/null || exit 2
OLTP=$(st "s['oltp_url']"); must "CREATE TABLE t (n int)"; slot earlier
waiting=primary-1; [ "$(leader)" != $waiting ] || waiting=primary-2
tm node stop $waiting || exit 2; BIN=$NEW; WAIT=60 start $waiting
hand_over; must "INSERT INTO t VALUES (1)"; sleep 3
hand_over; slot later; read_all later; control=$(now); read_all earlier; given=$(now)
hand_over; must "INSERT INTO t VALUES (7)"
goes_on earlier "$given"; code=$?
goes_on later "$control" || exit 2; echo "ok: the control"
[ $code = 0 ] || bad "a position that the slot has given is refused"
exit "$FAILED"

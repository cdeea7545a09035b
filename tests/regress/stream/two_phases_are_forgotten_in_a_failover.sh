#!/bin/bash
# Bug: W825
# State: mended
# Cases: PG=15, PG=18
# Promised: a slot is exact or invalid, and every commit comes, across any failure. A primary acknowledges nothing that a majority lacks.
# What happens: START_REPLICATION turns two phases on in the slot, and answers before that is saved. After a failover the subscriber has two phases and the slot
# has none. A transaction that the subscriber has prepared comes again as a plain one, and waits for itself for ever. The control: the same faults, a second later.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/slots.sh"
PIDS=; also_stop() { kill -QUIT $PIDS; }
small_up --set wal_level=logical --query-nodes 0
BASE=${PORT:-7400}; SUBSCRIBER=postgresql://postgres@127.0.0.1:$((BASE - 1))/postgres; mkdir "$DIR/sub"; chown postgres "$DIR/sub"
as_postgres="env -C / HOME=$DIR/sub setpriv --reuid postgres --regid postgres --clear-groups"
$as_postgres initdb -N -A trust -E UTF8 --locale C "$DIR/sub/data" >/dev/null || exit 2
$as_postgres postgres -D "$DIR/sub/data" -p $((BASE - 1)) -k '' -F --wal_retrieve_retry_interval=300 --max_prepared_transactions=5 2>"$DIR/sub.log" & PIDS=$!
# A relay that holds the request for two phases until the file `go` is there, and kills the processes that it names.
python3 - "$BASE" "$DIR" 2>/dev/null <<'PYTHON' & PIDS+=" $!"
import contextlib, os, pathlib, socket, sys, threading, time
port, held, go = int(sys.argv[1]), pathlib.Path(sys.argv[2], "held"), pathlib.Path(sys.argv[2], "go")
def carry(source, sink):
    with contextlib.suppress(OSError), source:
        while data := source.recv(65536):
            if b"START_REPLICATION" in data and b"two_phase" in data:
                held.touch()
                while not go.exists(): time.sleep(0.01)
                for pid in go.read_text().split(): os.kill(int(pid), 9)
            sink.sendall(data)
    with contextlib.suppress(OSError): sink.shutdown(socket.SHUT_RDWR)
listener = socket.create_server(("127.0.0.1", port - 2))
while True:
    pair = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
    for ends in pair, pair[::-1]: threading.Thread(target=carry, args=ends).start()
PYTHON
sub() { q "$SUBSCRIBER" -c "$1"; }; eventually "the subscriber is up" 1 sub "SELECT 1"
within() { local end=$((SECONDS + $1)); until [ "$("${@:3}")" = "$2" ]; do [ $SECONDS -lt $end ] && sleep 0.1 || return 1; done; }

# try NAME [EARLY]: two safekeepers die before the request or after it, and then the leader and the third.
try() { local old; old=$(leader); rm -f "$DIR/held" "$DIR/go"
    must "CREATE TABLE $1 (n int PRIMARY KEY)" "CREATE PUBLICATION $1 FOR TABLE $1"; sub "CREATE TABLE $1 (n int PRIMARY KEY)"
    sub "CREATE SUBSCRIPTION $1 CONNECTION '${OLTP/:$BASE\//:$((BASE - 2))/}?sslmode=disable' PUBLICATION $1 WITH (two_phase = on)" 2>/dev/null
    within 60 "$DIR/held" find "$DIR" -maxdepth 1 -name held || exit 2
    must "BEGIN; INSERT INTO $1 VALUES (1); PREPARE TRANSACTION 'p'" "CREATE TABLE later_$1 AS SELECT generate_series(1, 1000)"; sleep 1
    pids ${2:+safekeeper-1 safekeeper-2} >"$DIR/victims"; mv "$DIR/victims" "$DIR/go"
    within 5 1 sub "SELECT count(*) FROM pg_prepared_xacts" || [ -n "${2:-}" ] || exit 2; sleep 1
    crash safekeeper-{1,2,3} "$old"; : >"$DIR/go"; WAIT=120 start safekeeper-1 safekeeper-2; ask_within 120 "SELECT 1" >/dev/null || exit 2; WAIT=120 start safekeeper-3 "$old"
    must "COMMIT PREPARED 'p'" "INSERT INTO $1 VALUES (2)"; within 30 2 sub "SELECT count(*) FROM $1"; }
try control || exit 2; echo "ok: the control"
try early yes || bad "the subscriber has $(sub "SELECT count(*) FROM early") rows of 2, with $(sub "SELECT count(*) FROM pg_prepared_xacts") prepared and" \
    "$(sub "SELECT count(*) FROM pg_locks WHERE NOT granted") waiting for a lock. Two phases: $(sub "SELECT subtwophasestate FROM pg_subscription WHERE subname = 'early'") there," \
    "and $(sql "SELECT two_phase, wal_status FROM pg_replication_slots WHERE slot_name = 'early'") in the slot"
exit $FAILED

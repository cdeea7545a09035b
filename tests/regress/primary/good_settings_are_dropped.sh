#!/bin/bash
# Bug: L10
# State: mended
. "$(dirname "$0")/../lib.sh"
# "ALTER SYSTEM ... outlive[s] a primary"; only settings with which PostgreSQL cannot start are left out. But a primary whose
# start has once failed, for any reason, drops all stored settings at its next boot, however much later and whatever they are by
# then. The next ALTER SYSTEM erases them for good. Case 1: a bad setting, which the operator has since mended. Case 2: no bad
# setting ever, but another program had the port for a moment. Here transactions silently stop being serializable.
ask() { for try in $(seq 40); do PGCONNECT_TIMEOUT=10 psql -XqAt "$OLTP" -c "$1" 2>/dev/null && return; sleep 1; done; exit 2; }
named() { st "[k for k, x in n.items() if x['state'] == '$1'][0]"; }
handover() { sleep "${1:-3}"; timeout 60 "$BIN" handover --dir "$DIR/c" >/dev/null 2>&1; ask "SELECT" >/dev/null; }
check() { local now; now=$(ask "SHOW default_transaction_isolation"); echo "$1: $(named leading) leads with $now"
          [ "$now" = serializable ] || bad "the stored setting is not in force"; }

up
ask "ALTER SYSTEM SET max_files_per_process = 64"    # too few to start with, as huge_pages = on is on most machines
tm down >/dev/null 2>&1; up; echo "as documented: $(problems)"
ask "ALTER SYSTEM RESET max_files_per_process"; ask "ALTER SYSTEM SET default_transaction_isolation = serializable"
handover 12; check "1. after the mistake was mended, and a handover"
ask "ALTER SYSTEM SET work_mem = '8MB'"
handover; check "   after an unrelated ALTER SYSTEM, and another"

ask "ALTER SYSTEM SET default_transaction_isolation = serializable"
handover; check "2. before"
port=$(st "n['$(named waiting)']['address'].split(':')[1]")
python3 -c "import socket, time; s = socket.create_server(('127.0.0.1', $port)); time.sleep(600)" & squatter=$!
sleep 3; timeout 6 "$BIN" handover --dir "$DIR/c" >/dev/null 2>&1; kill $squatter; sleep 3
check "   after a start that failed for the port"
handover 12; check "   after a handover"
exit $FAILED

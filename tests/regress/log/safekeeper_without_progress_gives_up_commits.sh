#!/bin/bash
# Bug: L14
# State: mended
. "$(dirname "$0")/../lib.sh"
# Cases: CASE=bits, CASE=files
# The safekeeper's README: "what it has acknowledged, it has, or it knows that it has not". With `progress` gone or damaged it takes the first bad
# record for a torn tail, cuts all behind it, and votes. safekeeper-2 is away during some commits; all crash; safekeeper-1 has one flipped bit in each
# of the two files, and safekeeper-3, which is whole, starts up to 20 s late. Right: wait for it, and have all rows. CASE=files removes `progress` and the
# last segments instead. CONTROL=log and CONTROL=progress damage only the one. CONTROL=witness starts safekeeper-3 with the others.
node() { for name in "${@:2}"; do timeout "${WAIT:-20}" "$BIN" node "$1" "$name" --dir "$DIR/c" >/dev/null 2>&1 & done; wait; }
count() { PGCONNECT_TIMEOUT=10 timeout 15 psql -XqAt "$OLTP" -c "SELECT count(*) FROM t" 2>&1 | head -1; }
up --query-nodes 0
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 100) AS id" && tm checkpoint >/dev/null 2>&1 || exit 2
node stop safekeeper-2
[ "${CASE:=bits}" = files ] && q "$OLTP" -c "SELECT pg_switch_wal()" >/dev/null
FROM=$(q "$OLTP" -c "SELECT pg_current_wal_insert_lsn() - '0/0'") || exit 2
for id in $(seq 101 300); do echo "INSERT INTO t VALUES ($id);"; done | q "$OLTP" || exit 2
kill -9 $(st "' '.join(str(p) for x in n.values() for p in x['pids'])"); sleep 1; tm down --now >/dev/null 2>&1
python3 - "$DIR/c/nodes/safekeeper-1" "$FROM" "$CASE" "${CONTROL:-}" <<'PY' || exit 2
import os, sys
where, position, case, control = sys.argv[1], int(sys.argv[2]), *sys.argv[3:]
segment = "00000001%08X%08X" % (position >> 32, position >> 24 & 255)
def flip(path, at):
    with open(path, "r+b") as f: f.seek(at); byte = f.read(1)[0]; f.seek(at); f.write(bytes([byte ^ 1]))
if control != "log": os.remove(where + "/progress") if case == "files" else flip(where + "/progress", 9)
if control != "progress":
    if case == "files": [os.remove(f"{where}/wal/{it}") for it in os.listdir(where + "/wal") if it >= segment]
    else: flip(f"{where}/wal/{segment}", position % (1 << 24) + 30)
PY
WAIT=5 node start store-1 pageserver-1 pageserver-2; sleep 2
WAIT=5 node start safekeeper-1 safekeeper-2 $([ "${CONTROL:-}" = witness ] && echo safekeeper-3)
WAIT=5 node start primary-1 primary-2 gateway-1
end=$((SECONDS + 20)); until early=$(count); [[ $early =~ ^[0-9]+$ ]] || [ $SECONDS -gt $end ]; do sleep 1; done
echo "safekeeper-1 is $(st "n['safekeeper-1']['state']"), and its problem: $(st "n['safekeeper-1']['problem']"). Rows: ${early:0:150}"
node start safekeeper-3; sleep 5
end=$((SECONDS + 60)); until answer=$(count); [[ $answer =~ ^[0-9]+$ ]] || [ $SECONDS -gt $end ]; do sleep 1; done
echo "with every node running: $answer rows; problems: [$(problems)]"
if [ "$answer" != 300 ] || { [[ $early =~ ^[0-9]+$ ]] && [ "$early" != 300 ]; }; then
    bad "300 rows were acknowledged, and safekeeper-3 had them all"
    grep -a -E "the log runs from|won term|rolled back|cut|damage" "$DIR"/c/logs/{primary,safekeeper}-*.log | sed "s|^$DIR/c/logs/||" | sort -t: -k2 | tail -n 7 | cut -c1-200
fi
exit $FAILED

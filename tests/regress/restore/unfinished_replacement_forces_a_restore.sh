#!/usr/bin/env bash
# Bug: L1
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: a commit "is never lost while a majority survives"; interrupting any command is safe; `up` resumes the cluster.
# `safekeepers replace` enters the newcomer in cluster.toml first, and `up` and `restore` count majorities by that file. If all
# goes down before the newcomer has caught up, two intact voters of three are taken for "2 of 4". `up` refuses, and sends the
# operator to `restore`, which keeps only what the safekeepers had been told was committed. Both disks had the rest.
up --ack-delay 20ms
q "$OLTP" -c "CREATE TABLE t (n int)" || exit 2
tm node stop safekeeper-2 2>/dev/null; rm -r "$DIR/c/nodes/safekeeper-2"
for writer in $(seq 8); do
    seq ${writer}00000 ${writer}99999 | sed 's/.*/INSERT INTO t VALUES (&) RETURNING n;/' | q "$OLTP" >"$DIR/acknowledged.$writer" 2>/dev/null &
done; sleep 2
pids() { st "' '.join(str(p) for x in n.values() if $1 for p in x['pids'])"; }
safekeepers=$(pids "x['role'] == 'safekeeper'"); others=$(pids "x['role'] != 'safekeeper'")
leader=$(pids "x['state'] == 'leading'"); leader=${leader% *}
# The runbook's cure for a safekeeper that is gone. The machine goes down just as it has begun.
"$BIN" safekeepers replace safekeeper-2 --dir "$DIR/c" >/dev/null 2>&1 & command=$!
until grep -q safekeeper-4 "$DIR/c/cluster.toml"; do kill -0 $command || exit 2; done
# The safekeepers go first, with their last acknowledgements on the way: the pause stands for the network.
{ kill -9 $command; kill -STOP $leader; sleep 0.1; kill -9 $safekeepers; kill -CONT $leader; sleep 0.3; kill -9 $others
  tm down --now; wait; } 2>/dev/null
if ! tm up --detach >/dev/null 2>"$DIR/err"; then
    bad "two of three voters are intact, and up says: $(tail -n 1 "$DIR/err")"
    tm restore >/dev/null && tm up --detach >/dev/null 2>&1 || { bad "nor does a restore bring it back"; exit 1; }
fi
sort "$DIR"/acknowledged.* >"$DIR/all"; q "$OLTP" -c "TABLE t" | sort >"$DIR/there"
lost=$(comm -23 "$DIR/all" "$DIR/there" | wc -l); echo "$(wc -l <"$DIR/all") commits were acknowledged, and $lost of them are lost."
[ "$lost" = 0 ] || bad "acknowledged commits are lost"
exit $FAILED

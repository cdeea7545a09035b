#!/bin/bash
# Bug: U13
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# The gateway "neither stalls nor collapses". But pgbench -M prepared prepares each statement when a session first needs it, and its thread waits
# for the answer, while the thread's other sessions hold hot rows. The same load by -M extended is the yardstick, so a busy machine slows both.
up --query-nodes 0
ulimit -n 4096; pgbench -i -s 20 -q "$OLTP" >/dev/null 2>&1 || exit 2
run() { timeout 38 pgbench -n -M "$1" -c "${CLIENTS:-1000}" -j 2 -T 20 "$OLTP" 2>&1 | awk '/^tps/ {print int($3)}'; }
extended=$(run extended); prepared=$(run prepared)
[ "${extended:-0}" -ge 50 ] || exit 2
echo "transactions a second: $extended by -M extended, ${prepared:=0} by -M prepared"
[ $((prepared * 2)) -gt "$extended" ] || bad "prepared statements make less than half as many"
tm down --now >/dev/null 2>&1
exit $FAILED

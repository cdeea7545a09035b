#!/bin/bash
# Bug: B107
# State: mended
# CI: no
# B107. With SERIALIZABLE as the database's default, verify fails beside ordinary writers. CONTROL=1: only the writers ask for that level.
. "$(dirname "$0")/../lib.sh"
up
pgbench -qi -s 2 "$OLTP" 2>/dev/null || exit 2
[ -n "${CONTROL:-}" ] || q "$OLTP" -c "ALTER DATABASE postgres SET default_transaction_isolation = serializable" || exit 2
PGOPTIONS="-c default_transaction_isolation=serializable" pgbench -nN -c 8 -T 300 "$OLTP" >/dev/null 2>&1 & LOAD=$!
sleep 2
for _ in $(seq 8); do tm verify >"$DIR/out" 2>&1 && echo ok || bad "$(tail -n 3 "$DIR/out")"; done
kill $LOAD || exit 2
exit "$FAILED"

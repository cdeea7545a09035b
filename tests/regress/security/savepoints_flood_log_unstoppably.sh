#!/bin/bash
# Bug: C16
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"; up --set tidemark.process_memory_limit=512MB; role
# docs/security.md: a role that takes memory by savepoints gets "53200 at the limit", at no cost to others, and cannot fill the disk
# with the server's log below the reserve. But at that limit PostgreSQL prints all its memory contexts straight to the log, and n
# savepoints nest n deep: n² bytes, 3 GB here and 50 GB at the smallest default limit. No error arrives, the reserve does not hold,
# and pg_terminate_backend cannot end the session, so the locks that it holds stay.
q "$OLTP" -c "CREATE TABLE t (n int); GRANT SELECT ON t TO u" || exit 2
LOG=$(st "[x['log'] for x in n.values() if x['state'] == 'leading'][0]"); term=$(st "s['term']")
q "$OLTP" -c "ALTER SYSTEM SET tidemark.disk_reserve = '1000TB'" -c "SELECT pg_reload_conf()" >/dev/null || exit 2   # So the disk is below it.
{ echo "BEGIN; TABLE t;"; yes "$(printf 'SAVEPOINT s\\;%.0s' $(seq 499)) SAVEPOINT s;" | head -n 400; } | q "$U_OLTP" >"$DIR/out" 2>&1 & client=$!
log_mb() { echo $(($(stat -c %s "$LOG") >> 20)); }
for _ in $(seq 60); do kill -0 $client 2>/dev/null && [ "$(log_mb)" -lt 20 ] || break; sleep 1; done
if kill -0 $client 2>/dev/null; then
    before=$(log_mb)
    [ "$(q "$OLTP" -c "SELECT pg_terminate_backend(pid, 30000) FROM pg_stat_activity WHERE usename = 'u'" 2>/dev/null)" = f ] &&
        bad "the session is still there 30 s after pg_terminate_backend; the log has gone from $before to $(log_mb) MB meanwhile"
    q "$OLTP" -c "SET lock_timeout = '3s'" -c "BEGIN; LOCK t; COMMIT" 2>/dev/null || bad "and it still holds its lock"
else echo "the role got: $(head -n 1 "$DIR/out")"; fi
[ "$(log_mb)" -lt 20 ] || bad "the log has $(log_mb) MB, though the disk is below its reserve"
[ "$(st "s['term']")" = "$term" ] || bad "a failover"
kill $client 2>/dev/null; exit $FAILED

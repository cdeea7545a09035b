#!/bin/bash
# Bug: B217
# State: open
# B217. Writers with no limit fill the cluster's one core, and each backend gets as much of it as a whole pageserver.
# Right: `checkpoint --compact` ends within 40 s beside them. With WRITERS=0 it takes a few.
# Race: it goes by how the kernel shares a core.
. "$(dirname "$0")/../lib.sh"
up --replicas 1 --primaries 1 --query-nodes 0; use_servers_programs
DIRECT="postgresql://$(cut -d/ -f3 <<<"$OLTP" | cut -d@ -f1)@$(st "n['primary-1']['address']")/postgres"
q "$OLTP" -c "CREATE TABLE t AS SELECT n, md5(n::text) FROM generate_series(1, 1000000) n" -c "CREATE TABLE w (n bigint)" && tm checkpoint >/dev/null 2>&1 || exit 2
CORE=$(python3 -c "import os, random; print(random.choice(list(os.sched_getaffinity(0))))")
for pid in $(st "*[p for x in n.values() if x['role'] != 'safekeeper' for p in x['pids']]"); do
    for it in $pid $(pgrep -P "$pid"); do taskset -apc "$CORE" "$it" >/dev/null 2>&1; done
done
echo "INSERT INTO w SELECT count(*) FROM generate_series(1, 50000)" >"$DIR/write.sql"
if [ "${WRITERS:=48}" != 0 ]; then
    pgbench -n -c "$WRITERS" -T 90 -f "$DIR/write.sql" "$DIRECT" >"$DIR/load" 2>&1 & LOAD=$!
    also_stop() { kill $LOAD; }
    SECONDS=0; until [ "$(q "$OLTP" -c "SELECT count(*) > 0 FROM w")" = t ]; do [ $SECONDS -lt 30 ] && sleep 0.3 || { cat "$DIR/load"; exit 2; }; done
fi
SECONDS=0; timeout 40 "$BIN" checkpoint --compact --dir "$DIR/c" >/dev/null
case $? in 0) echo "it took $SECONDS s" ;; 124) bad "it has not ended after 40 s" ;; *) exit 2 ;; esac
exit $FAILED

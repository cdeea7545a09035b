#!/bin/bash
# Bug: L88
# State: mended
# L88. `checkpoint --compact` fails "if the newest pages need one that it could not mend". A table's image rots, and is made anew while
# the command looks for losses. Right: after exit 0 the bucket alone has the table. Control: ROT=0.
# Race: the new image must be made during the command's last wait, and no manifest be written between that and the crash.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
up --replicas 1 --query-nodes 0 --retention 1s --cut-interval 4s --lake-grace 1s
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 10)" -c "CREATE TABLE ticks (n int)" || exit 2
for _ in 1 2 3; do q "$OLTP" -c "INSERT INTO ticks VALUES (1)" && tm checkpoint --compact >/dev/null 2>&1 || exit 2; done
images=$DIR/c/bucket/lake/tables/5/$(q "$OLTP" -c "SELECT 't'::regclass::oid")/skeletons
tm store-faults --latency 50ms >/dev/null 2>&1 || exit 2
while q "$OLTP" -c "INSERT INTO ticks VALUES (1)"; do sleep 0.2; done & ticker=$!
steps() { grep -c 'a step of a compaction' "$DIR/c/logs/pageserver-1.log"; }
victims=$(pids pageserver-1 store-1 primary-1 primary-2); before=$(steps); "$BIN" checkpoint --compact --dir "$DIR/c" & compaction=$!
# Its fourth step is the last that makes images. The next lets retention pass, and then it looks for losses.
until (($(steps) >= before + 4)); do kill -0 $compaction || break; sleep 0.02; done
[ "${ROT:-1}" = 0 ] || for file in "$images"/*.skeleton; do shred -zxn 0 "$file" || exit 2; done
wait $compaction || exit 2
# If the rot came too late for that command, the next one meets it.
[ "${ROT:-1}" = 0 ] || grep -q 'is damaged' "$DIR/c/logs/pageserver-1.log" || tm checkpoint --compact || exit 2
kill -9 $victims $ticker 2>/dev/null; sleep 0.5; rm -r "$DIR/c/nodes/pageserver-1"; up
got=$(timeout 60 psql -XqAt "$OLTP" -c "SELECT count(*) FROM t" 2>&1)
[ "$got" = 10 ] || bad "after exit 0, the bucket gives: $got"
exit $FAILED

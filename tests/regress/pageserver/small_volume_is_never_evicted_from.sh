#!/bin/bash
# Bug: C736
# State: open
# CI: no, since it waits for minutes to show the bug
# Promised (crates/pages/pageserver/LIMITS.md, P444): with no --pageserver-disk, a pageserver that is alone "takes up to nine tenths". If
# the file system lacks room for the bound, published layers leave "at least a tenth of it".
# What happens: on a volume of up to 2 GiB nothing is ever evicted. A plain load fills both pageservers' volumes with layers that the bucket
# has. Ingest then waits for good, and nothing more reaches the bucket, so `checkpoint` never ends. Here each volume has 300 MB, and the table 570.
# The control: the same volumes and load with --pageserver-disk 128MB.
. "$(dirname "$0")/../lib.sh"
also_stop() { umount -l "$DIR"/c/nodes/pageserver-?; }
head -c 30000000 /dev/urandom | base64 -w 1300 >"$DIR/rows"; ROWS=$(wc -l <"$DIR/rows")
used() { df --output=pcent "$DIR"/c/nodes/pageserver-? | tail -n +2 | xargs; }
trial() { local loaded=0 got
    { tm down --now; also_stop; } >/dev/null 2>&1; rm -rf "$DIR/c"
    up "$@"; tm down >/dev/null 2>&1 || exit 2
    for d in "$DIR"/c/nodes/pageserver-?; do mount -t tmpfs -o size=300m,mode=700 tmpfs "$d" || exit 2; done
    up; q "$OLTP" -c "CREATE TABLE t (a text)" || exit 2
    for _ in {1..14}; do timeout 40 psql -Xq "$OLTP" -c "COPY t FROM STDIN" <"$DIR/rows" || break; loaded=$((loaded + ROWS)); sleep 1; done
    timeout 50 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1; local code=$?
    got=$(timeout 30 psql -XqAt "$OLAP" -c "SET tidemark.max_wait = '20s'" -c "SELECT count(*) FROM t" 2>&1 | head -n 1)
    echo "${*:-default}: $loaded rows loaded; checkpoint ended with $code; latest: $got; the volumes are $(used) full"; problems
    [ $code = 0 ] && [ "$got" = $((14 * ROWS)) ]; }
trial --pageserver-disk 128MB || exit 2
trial || bad "the pageservers evict nothing, and stand still on full volumes"
exit $FAILED

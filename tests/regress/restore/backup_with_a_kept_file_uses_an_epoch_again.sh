#!/bin/bash
# Bug: W179
# State: mended
# W179. Promised: "The two histories never mix", "No directory needs to be emptied", and a file from before a restore "makes no difference" (P141, P27).
# A deployment is restored once. Later a backup from before that takes the bucket's place, and `restore --config` gets the file that was kept with it.
# It named epoch 1 again, so a pageserver that returned with its disk passed for one of the new history. It reported no problem, and a past
# position got the rows of the history that was given up. CONTROL=1 restores with the file of now.
# PLAIN=1 leaves the backup's index out, which makes it an older copy of the bucket.
# LAG stops the clock of each restore, and has the second's that many seconds behind the first's. With 0 they named one epoch. It needs cc.
# KEPT_LOG=1 leaves a safekeeper its disk too. Where the second named the lesser epoch, that one refused to start.
# Cases: PLAIN=, PLAIN=1, LAG=0, LAG=30 KEPT_LOG=1
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
ROWS="SELECT string_agg(v || ' ' || n, ', ' ORDER BY v) FROM (SELECT v, count(*) n FROM t GROUP BY v) it"
soon() { local end=$((SECONDS + 40)); until "$@" 2>"$DIR/said"; do [ $SECONDS -lt $end ] || { cat "$DIR/said" >&2; exit 2; }; sleep 0.5; done; }
[ -z "${LAG:-}" ] || cc -shared -fPIC -o "$DIR/clock.so" -x c - <<'END' || exit 2
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    if (clock != CLOCK_REALTIME) return syscall(SYS_clock_gettime, clock, time);
    *time = (struct timespec) {atol(getenv("STOPPED_AT")), 0};
    return 0;
}
END
stopped_at=$(date +%s)
restore() { STOPPED_AT=$stopped_at soon env ${LAG:+"LD_PRELOAD=$DIR/clock.so"} "$BIN" restore --dir "$DIR/c" --config "$@" >/dev/null
    told=$(grep -oE 'epoch = [0-9]+' "$DIR/said"); echo "restore names $told"; also_stop; layout "$told" || exit 2; }
insert() { soon q "$OLTP" -c ""; q "$OLTP" -c "INSERT INTO t SELECT '$1' FROM generate_series(1, $2)" || exit 2; }
past() { soon q "$OLAP" -c "SET tidemark.read_at = '$at'" -c "$ROWS"; }
is_back() { [ "$(st "n['pageserver-2']['state']")" != down ]; }

found; q "$OLTP" -c "CREATE TABLE t (v text)" && insert "backed up" 1000 && tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2
cp "$DIR/etc/gateway-1.toml" "$DIR/kept.toml"
stop safekeeper-{1,2}; rm -rf "$DIR"/data/safekeeper-[12]/*; start safekeeper-{1,2}
restore "$DIR/etc/gateway-1.toml"; given_up=${told##* }; start $NODES
insert "given up" 5000; tm checkpoint >/dev/null 2>&1 || exit 2
# The pageserver that keeps its disk has the layers there once it has heard of that checkpoint.
has_stored() { [ "$(st "n['pageserver-1']['archived'] == n['pageserver-2']['archived']")" = True ]; }; soon has_stored

stopped_at=$((stopped_at - ${LAG:-0}))
also_stop; [ -n "${KEPT_LOG:-}" ] || rm -rf "$DIR"/data/safekeeper-3/*
rm -rf "$DIR"/data/{safekeeper-[12],pageserver-1}/* "$DIR/data/bucket"; cp -a "$DIR/backup" "$DIR/data/bucket"
[ -z "${PLAIN:-}" ] || rm "$DIR/data/bucket/backup.json" || exit 2
start store-1
file=$DIR/kept.toml; [ -z "${CONTROL:-}" ] || file=$DIR/etc/gateway-1.toml
restore "$file" --destroyed safekeeper-1,safekeeper-2,safekeeper-3; start ${NODES/pageserver-2/}
insert new 2000; at=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()"); expected=$(q "$OLTP" -c "$ROWS")
# Long records, so that none of this log begins just where the other ended.
insert "$(printf '%01500d' 0)" 500; tm checkpoint >/dev/null 2>&1 && [ "$(past)" = "$expected" ] || exit 2

start pageserver-2; soon is_back; problems
[ -z "${KEPT_LOG:-}" ] || ls -d "$DIR"/data/safekeeper-3/epoch-"$given_up" || bad "the safekeeper has not set the other history's log aside"
stop pageserver-1 query-1; start query-1
got=$(past) || exit 2; [ "$got" = "$expected" ] || bad "$at had \"$expected\", and now has \"$got\""
exit $FAILED

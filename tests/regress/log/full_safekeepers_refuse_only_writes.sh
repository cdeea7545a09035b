#!/bin/bash
# Bug: C280
# State: mended
# Cases: FULL=all FS=tmpfs, FULL=all FS=ext4, FULL=one FS=ext4
# Promised: while the store is away, writers are slowed and then refused with 53100, reads go on, and writes resume within 60 s of the store.
# All three safekeepers filled together, ended, and could not start again. Here another program also takes every block that is free or freed.
# FULL=one: only one has a small disk, and nobody may be slowed or refused for it.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
[ "${FULL:=all}" = all ] && SMALL=(safekeeper-{1,2,3}) || SMALL=(safekeeper-1)
HELPERS=()
also_stop() { kill "${HELPERS[@]}"; for name in "${SMALL[@]}"; do umount -l "$DIR/c/nodes/$name"; done; }
within() { local end=$((SECONDS + $1)); until "${@:2}"; do [ $SECONDS -lt $end ] && sleep 0.2 || return 1; done; }
says() { grep -q "$1" <<<"$(problems)"; }
try() { timeout 60 psql -XqAt -v ON_ERROR_STOP=1 -v VERBOSITY=sqlstate "$@" 2>&1; }
is_refused() { [[ $(try "$OLTP" -c "$1") == *53100* ]]; }
position() { q "$OLTP" -c "SELECT pg_current_wal_insert_lsn() - '0/0'"; }
write() { try "$OLTP" -c "INSERT INTO t SELECT repeat('x', 950) FROM generate_series(1, $1)" >"$DIR/error" && ROWS=$((ROWS + $1)); }
has_all() { [ "$(try "$1" -c "SELECT count(*) FROM t")" = $ROWS ]; }
reads_go_on() { for url in "$OLTP" "$OLAP"; do within 30 has_all "$url" || bad "$1, $ROWS rows are read as: $(try "$url" -c "SELECT count(*) FROM t")"; done; }
fill() { while :; do for size in 1M 1k; do dd if=/dev/zero of="$DIR/c/nodes/$1/other" bs=$size oflag=append conv=notrunc 2>/dev/null; done; sleep 0.02; done; }
is_filled() { [ "$(stat -f -c %a "$DIR/c/nodes/$1")" -lt 4 ]; }
fill_all() { for name in "${SMALL[@]}"; do fill "$name" & HELPERS+=($!); within 30 is_filled "$name" || exit 2; done; }
# Without its imprint, as after a reboot, a safekeeper saves the most.
reboot() { local memory; memory=$(imprint "$1"); crash "$1"; rm "$memory"; launch "$1"; within 60 is_voting "$1" || bad "$1 does not start on a full disk: $(tail -n 1 "$DIR/c/logs/$1.log")"; }
is_voting() { [ "$(st "n['$1']['state']")" = up ]; }
leader() { st "''.join(k for k, x in n.items() if x['state'] == 'leading')"; }
has_leader() { [ -n "$(leader)" ]; }
fail_over() { local old; old=$(leader); crash "$old"; within 60 has_leader || bad "no primary is elected: $(problems)"; launch "$old"; }

up --query-nodes 1; q "$OLTP" -c "CREATE TABLE t (pad text)" && tm down >/dev/null 2>&1 || exit 2; ROWS=0
for name in "${SMALL[@]}"; do
    disk=$DIR/c/nodes/$name; mv "$disk" "$DIR/moving" && mkdir "$disk" || exit 2
    if [ "${FS:-tmpfs}" = tmpfs ]; then mount -t tmpfs -o size=300M,mode=755 tmpfs "$disk"
    else truncate -s 320M "$DIR/$name.img" && mkfs.ext4 -q -m0 -b 4096 "$DIR/$name.img" && mount -o loop "$DIR/$name.img" "$disk"; fi || exit 2
    cp -a "$DIR/moving/." "$disk" && rm -r "$DIR/moving" || exit 2
done
up; write 1 && within 60 has_all "$OLAP" && tm store-faults --stall >/dev/null 2>&1 || exit 2
before=$(pids safekeeper-{1,2,3})

if [ "$FULL" = one ]; then
    fill_all
    for _ in {1..30}; do
        write 5000 || { bad "a write gets: $(cat "$DIR/error")"; break; }
        ! says "^primary.*disks" || bad "$(problems)"
    done
    within 15 says "^safekeeper-1.*disk is full, and it takes no WAL" || bad "the status says: $(problems)"
    [ "$(pids safekeeper-{1,2,3})" = "$before" ] || bad "a safekeeper has ended"
    crash safekeeper-1; launch safekeeper-1; fail_over; within 30 write 1 || bad "a write gets: $(cat "$DIR/error")"
    reads_go_on "with one full safekeeper"

    # It trims and catches up in the blocks that it has, and then makes a majority with one other.
    tm store-faults --clear >/dev/null 2>&1; within 120 is_voting safekeeper-1 || bad "safekeeper-1 does not catch up: $(problems)"
    reboot safekeeper-1; crash safekeeper-2; fail_over; reads_go_on "with the full safekeeper in the majority"
    exit $FAILED
fi

while write 5000; do
    says "writers are slowed because the disks of safekeeper-.* are nearly full" && was_slowed=1
    [ $ROWS -lt 400000 ] || exit 2
done
grep -q 53100 "$DIR/error" || { bad "a write gets: $(cat "$DIR/error")"; exit 1; }
[ -n "${was_slowed:-}" ] || bad "writers were not slowed first"
within 15 says "writes are refused because the disks of safekeeper-.* are full" || bad "the status says: $(problems)"
reads_go_on "with full safekeepers"

# Clients that try again must not use the reserve up.
from=$(position)
for statement in "INSERT INTO t VALUES ('')" "UPDATE t SET pad = ''" "WITH gone AS (DELETE FROM t RETURNING 1) SELECT count(*) FROM gone" "SELECT FROM t FOR UPDATE" \
    "CREATE TABLE u AS TABLE t" "EXPLAIN ANALYZE CREATE TABLE u AS SELECT 1" "CREATE INDEX ON t (pad)" "VACUUM t" "COPY t FROM STDIN" "SELECT lo_from_bytea(0, 'a')"; do
    is_refused "$statement" </dev/null || bad "$statement is not refused"
done
[ $(($(position) - from)) -lt 1000000 ] || bad "refused statements have written $(($(position) - from)) bytes of WAL"
try "$OLTP" -c "EXPLAIN UPDATE t SET pad = ''" >/dev/null || bad "EXPLAIN is refused"

fill_all; fail_over; reads_go_on "after a failover"
[ "$(pids safekeeper-{1,2,3})" = "$before" ] || bad "a safekeeper has ended"
for name in "${SMALL[@]}"; do reboot "$name"; done
fail_over; reads_go_on "after reboots"
is_refused "INSERT INTO t VALUES ('')" || bad "the new primary does not refuse writes"

tm store-faults --clear >/dev/null 2>&1; began=$SECONDS
within 60 write 1 || bad "no commit for 60 s after the store came back: $(problems)"
echo "$ROWS rows; writes resumed after $((SECONDS - began)) s"
within 30 eval '! says "object store is failing"' || bad "the status says: $(problems)"

# One statement that is larger than the room is interrupted.
tm store-faults --stall >/dev/null 2>&1
[[ $(timeout 300 psql -XqAt -v VERBOSITY=sqlstate "$OLTP" -c "INSERT INTO t SELECT repeat('x', 950) FROM generate_series(1, 400000)" 2>&1) == *53100* ]] || bad "a large write is not refused"
reads_go_on "after a large write"
exit $FAILED

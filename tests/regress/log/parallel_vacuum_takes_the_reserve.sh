#!/bin/bash
# Bug: C731
# State: mended
# Cases: VERSION=15, VERSION=18
# Promised: when most safekeepers' disks fill, writers are refused with 53100, and reads, `latest` and failovers go on.
# What happened: a plain VACUUM that is under way has left a GIN index to a parallel worker. A worker is never refused, and its leader only
# waits, so the reserve is used up. Nobody can then log in or read until the store is back, and a failover may not help.
# The control: CONTROL=1 runs VACUUM (PARALLEL 0), which gets 53100 in time.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
also_stop() { for name in safekeeper-{1,2,3}; do umount -l "$DIR/c/nodes/$name"; done; }
try() { timeout "${3:-20}" psql -XqAt -v VERBOSITY=sqlstate "$1" -c "$2" 2>&1 || [ $? != 124 ] || echo "no answer in ${3:-20} s"; }
up --postgres "${VERSION:-15}"
q "$OLTP" -c "CREATE TABLE small AS SELECT 1 AS n; CREATE TABLE junk (pad text); CREATE TABLE t (id int, tags text[]) WITH (autovacuum_enabled = off)" \
    -c "INSERT INTO t SELECT g, CASE WHEN g % 12 = 0 THEN ARRAY(SELECT encode(sha512((g || '.' || k)::bytea), 'hex') FROM generate_series(1, 12) k) END FROM generate_series(1, 1000000) g" \
    -c "SET maintenance_work_mem = '512MB'" -c "ALTER TABLE t ADD PRIMARY KEY (id); CREATE INDEX ON t USING gin (tags)" -c "DELETE FROM t WHERE id % 5 = 0" && tm down >/dev/null 2>&1 || exit 2
for name in safekeeper-{1,2,3}; do
    disk=$DIR/c/nodes/$name; mv "$disk" "$DIR/moving" && mkdir "$disk" && mount -t tmpfs -o size=900M,mode=755 tmpfs "$disk" || exit 2
    cp -a "$DIR/moving/." "$disk" && rm -r "$DIR/moving" || exit 2
done
up; tm checkpoint >/dev/null 2>&1; sleep 3
for name in safekeeper-{1,2,3}; do
    rm -f "$DIR/c/nodes/$name"/spare/*
    mount -o remount,size=$(($(du -sm "$DIR/c/nodes/$name" | cut -f1) + 120))M "$DIR/c/nodes/$name" || exit 2
done
tm store-faults --stall >/dev/null 2>&1
until grep -q "writers are slowed" <<<"$(problems)"; do q "$OLTP" -c "INSERT INTO junk SELECT repeat('x', 900) FROM generate_series(1, 3000)" || exit 2; done

try "$OLTP" "VACUUM ${CONTROL:+(PARALLEL 0)} t" 200 >"$DIR/said" & VACUUM=$!
while kill -0 $VACUUM 2>/dev/null && [ "$(try "$OLTP" "TABLE small")" = 1 ]; do sleep 1; done
echo "VACUUM says: $(cat "$DIR/said")"
got=$(try "$OLTP" "TABLE small"); [ "$got" = 1 ] || { bad "a read gets: $got"; problems; }
crash "$(st "''.join(k for k, x in n.items() if x['state'] == 'leading')")"
[ "$(ask_within 30 "TABLE small")" = 1 ] || { bad "no primary serves 30 s after the leader's death"; problems; }
got=$(try "$OLAP" "TABLE small"); [ "$got" = 1 ] || bad "the analytic endpoint says: $got"

tm store-faults --clear >/dev/null 2>&1; began=$SECONDS
ask_within 90 "INSERT INTO small VALUES (2)" && echo "writes resumed $((SECONDS - began)) s after the store" || { bad "no commit for 90 s after the store came back"; problems; }
exit $FAILED

#!/bin/bash
# Bug: C290
# State: mended
# Cases: HOW=index, HOW=reindex
# Promised: when most safekeepers' disks fill, writers are refused with 53100, and reads and failovers go on.
# A concurrent index build has no transaction id, so it is not interrupted, and takes the reserve. Nobody can then log in or read until the store is back.
# The control is HOW=plain, the same build without CONCURRENTLY.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
case ${HOW:-index} in
    index) SQL="CREATE INDEX CONCURRENTLY ON t (id, pad)" ;;
    reindex) FIRST="CREATE INDEX i ON t (id, pad)" SQL="REINDEX INDEX CONCURRENTLY i" ;;
    plain) SQL="CREATE INDEX ON t (id, pad)" ;;
esac
also_stop() { for name in safekeeper-{1,2,3}; do umount -l "$DIR/c/nodes/$name"; done; }
try() { timeout "${3:-30}" psql -XqAt -v VERBOSITY=sqlstate "$1" -c "$2" 2>&1; }
up --query-nodes 0 --postgres "${VERSION:-15}"
q "$OLTP" -c "CREATE TABLE small AS SELECT 1 AS n; CREATE TABLE junk (pad text); CREATE TABLE t WITH (autovacuum_enabled = off) AS
    SELECT g AS id, (SELECT string_agg(md5(g || '.' || k), '') FROM generate_series(1, 28) k) AS pad FROM generate_series(1, 220000) g" -c "${FIRST:-}" -c "${SECOND:-}" && tm down >/dev/null 2>&1 || exit 2
for name in safekeeper-{1,2,3}; do
    disk=$DIR/c/nodes/$name; mv "$disk" "$DIR/moving" && mkdir "$disk" && mount -t tmpfs -o size=900M,mode=755 tmpfs "$disk" || exit 2
    cp -a "$DIR/moving/." "$disk" && rm -r "$DIR/moving" || exit 2
done
up; tm checkpoint >/dev/null 2>&1; sleep 3
for name in safekeeper-{1,2,3}; do mount -o remount,size=$(($(du -sm "$DIR/c/nodes/$name" | cut -f1) + 40))M "$DIR/c/nodes/$name" || exit 2; done
tm store-faults --stall >/dev/null 2>&1
until grep -q "writers are slowed" <<<"$(problems)"; do q "$OLTP" -c "INSERT INTO junk SELECT repeat('x', 900) FROM generate_series(1, 10000)" || exit 2; done
try "$OLTP" "$SQL" 150 >"$DIR/said" & BUILD=$!
while kill -0 $BUILD 2>/dev/null && [ "$(try "$OLTP" "TABLE small")" = 1 ]; do sleep 1; done
echo "The statement says: $(cat "$DIR/said")"
got=$(try "$OLTP" "TABLE small"); [ "$got" = 1 ] || { bad "a read gets: $got"; problems; }
exit $FAILED

#!/bin/bash
# Bug: C731
# State: mended
# Cases: HOW=object, HOW=trigger, HOW=vacuum, HOW=object VERSION=18
# Promised (docs/promises.md): when most safekeepers' disks fill, writers are refused with 53100, and reads, `latest` and failovers go on.
# What happened: a large object that is written by the fast path (psql's \lo_import, libpq's lo_write), one statement of a deferred trigger,
# or the parallel worker of a plain VACUUM is never refused, and takes the reserve. Nobody can then log in or read on the transaction
# endpoint until the store is back. The controls are HOW=statement, HOW=immediate and HOW=serial: the same bytes by lo_put, the same
# trigger when it is not deferred, and VACUUM (PARALLEL 0).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
case ${HOW:=object} in
    object) head -c 250M /dev/urandom >"$DIR/file"; SQL="\\lo_import $DIR/file" ;;
    statement) SQL="SELECT count(lo_put(1, g * 1000000::bigint, b)) FROM generate_series(0, 250) g, noise" ;;
    trigger) SQL="INSERT INTO job VALUES (1)" ;;
    vacuum | serial) FIRST="CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT g AS id, (SELECT string_agg(md5(g || '.' || k), '') FROM generate_series(1, 28) k) AS pad
        FROM generate_series(1, 170000) g; CREATE INDEX ON t (id); CREATE INDEX ON t USING gin ((ARRAY[pad])); DELETE FROM t WHERE id % 2 = 0"
        [ $HOW = vacuum ] && SQL="VACUUM t" || SQL="VACUUM (PARALLEL 0) t" ;;
    immediate) SQL="SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO job VALUES (1)" ;;
esac
also_stop() { for name in safekeeper-{1,2,3}; do umount -l "$DIR/c/nodes/$name"; done; }
try() { timeout "${3:-30}" psql -XqAt -v VERBOSITY=sqlstate "$1" -c "$2" 2>&1 || echo "(status $?)"; }
up --postgres "${VERSION:-15}" --set shared_buffers=128MB
q "$OLTP" -c "${FIRST:-}" -f - >/dev/null <<'S' && tm down >/dev/null 2>&1 || exit 2
CREATE TABLE small AS SELECT 1 AS n; CREATE TABLE junk (pad text); CREATE TABLE job (n int); SELECT lo_create(1);
CREATE TABLE noise AS SELECT string_agg(sha512(g::text::bytea), '') AS b FROM generate_series(1, 15625) g;
CREATE FUNCTION work() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO junk SELECT repeat('x', 900) FROM generate_series(1, 280000); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER work AFTER INSERT ON job INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION work();
S
for name in safekeeper-{1,2,3}; do
    disk=$DIR/c/nodes/$name; mv "$disk" "$DIR/moving" && mkdir "$disk" && mount -t tmpfs -o size=900M,mode=755 tmpfs "$disk" || exit 2
    cp -a "$DIR/moving/." "$disk" && rm -r "$DIR/moving" || exit 2
done
up; tm checkpoint >/dev/null 2>&1; sleep 3
for name in safekeeper-{1,2,3}; do
    used=$(du -sm "$DIR/c/nodes/$name" | cut -f1); mount -o remount,size=$((used > 260 ? used + 40 : 300))M "$DIR/c/nodes/$name" || exit 2
done
tm store-faults --stall >/dev/null 2>&1 || exit 2
until grep -q "writers are slowed" <<<"$(problems)"; do q "$OLTP" -c "INSERT INTO junk SELECT repeat('x', 900) FROM generate_series(1, 10000)" || exit 2; done
began=$SECONDS; try "$OLTP" "$SQL" 170 >"$DIR/said" & WRITER=$!
# Other writers take the rest of the room while the large index is being vacuumed.
if [ -n "${FIRST:-}" ]; then
    ask_within 60 "SELECT 1 / count(*) FROM pg_stat_progress_vacuum WHERE phase = 'vacuuming indexes'" >/dev/null && sleep 6 || exit 2
    while q "$OLTP" -c "INSERT INTO junk SELECT repeat('x', 900) FROM generate_series(1, 10000)" 2>/dev/null; do :; done
fi
while kill -0 $WRITER 2>/dev/null && [ "$(try "$OLTP" "TABLE small" 10)" = 1 ]; do sleep 1; done
echo "After $((SECONDS - began)) s the writer says: $(cat "$DIR/said")"
echo "The analytic endpoint says: $(try "$OLAP" "TABLE small")"
got=$(try "$OLTP" "TABLE small"); [ "$got" = 1 ] || { bad "a read on the transaction endpoint gets: $got"; problems; }
exit $FAILED

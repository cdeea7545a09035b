#!/bin/bash
# Bug: C731
# State: mended
# Cases: VERSION=15, VERSION=18
# Promised: when most safekeepers' disks fill, writers are refused with 53100, autovacuum waits, and reads, `latest` and failovers go on.
# What happened: writers are refused, and nobody does anything. Autovacuum analyses a table of 30 MB with a full-text index, and so empties that
# index's pending list. By then it has a transaction id, so it does not wait, and it has no portal, so it is not refused. It logs a page for each word, which
# takes the whole reserve of 320 MB on disks of 6 GB. Nobody can then log in or read until the store is back.
# The control: CONTROL=1 makes the index with fastupdate = off, so that it has no such list.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
also_stop() { for name in safekeeper-{1,2,3}; do umount -l "$DIR/c/nodes/$name"; done; }
try() { timeout "${3:-20}" psql -XqAt -v VERBOSITY=sqlstate "$1" -c "$2" 2>&1 || [ $? != 124 ] || echo "no answer in ${3:-20} s"; }
documents() { echo "INSERT INTO docs SELECT g, (SELECT string_agg(left(md5(g || '.' || k), 7), ' ') FROM generate_series(1, 390) k)::tsvector FROM generate_series($1, $2) g"; }
up --postgres "${VERSION:-15}" --set autovacuum_naptime=3s
q "$OLTP" -c "CREATE TABLE small AS SELECT 1 AS n; CREATE TABLE junk (pad text) WITH (autovacuum_enabled = off); CREATE TABLE docs (id int, words tsvector)" -c "$(documents 1 2000)" \
    -c "CREATE INDEX ON docs USING gin (words) ${CONTROL:+WITH (fastupdate = off)}" -c "VACUUM ANALYZE docs" && tm down >/dev/null 2>&1 || exit 2
for name in safekeeper-{1,2,3}; do
    disk=$DIR/c/nodes/$name; mv "$disk" "$DIR/moving" && mkdir "$disk" || exit 2
    truncate -s 6G "$DIR/$name.img" && mkfs.ext4 -q -m0 -N 1000 -J size=16 "$DIR/$name.img" && mount -o loop "$DIR/$name.img" "$disk" || exit 2
    cp -a "$DIR/moving/." "$disk" && rm -r "$DIR/moving" || exit 2
done
up

# The lock only puts autovacuum's visit off until the disks are full. The table's last writes could as well have come just before that.
mkfifo "$DIR/holder"; q "$OLTP" <"$DIR/holder" >"$DIR/held" & exec 7>"$DIR/holder"
q "$OLTP" -c "ALTER TABLE docs SET (autovacuum_enabled = off)" -c "$(documents 2001 2490)" || exit 2
echo "ALTER TABLE docs RESET (autovacuum_enabled); BEGIN; LOCK docs IN SHARE UPDATE EXCLUSIVE MODE; SELECT 'held';" >&7
until grep -q held "$DIR/held"; do sleep 0.1; done
tm checkpoint >/dev/null 2>&1; sleep 3; tm store-faults --stall >/dev/null 2>&1
for name in safekeeper-{1,2,3}; do
    disk=$DIR/c/nodes/$name; rm -f "$disk"/spare/*
    fallocate -l $(($(stat -f -c '%a * %S' "$disk") - (300 << 20))) "$disk/other" || exit 2
done
for _ in {1..100}; do said=$(try "$OLTP" "INSERT INTO junk SELECT repeat('x', 900) FROM generate_series(1, 5000)"); [ -z "$said" ] || break; done
[[ $said == *53100* ]] && [ "$(try "$OLTP" "TABLE small")" = 1 ] || exit 2
refused_at=$(try "$OLTP" "SELECT pg_current_wal_lsn()"); exec 7>&-

WATCH="SELECT pg_size_pretty(pg_current_wal_lsn() - '$refused_at') || ' since the refusal; ' || coalesce(string_agg(query, ', '), 'no autovacuum') FROM pg_stat_activity WHERE backend_type = 'autovacuum worker'"
began=$SECONDS; last=
while got=$(try "$OLTP" "$WATCH"); [[ $got == *"since the refusal"* ]]; do
    [ "$got" = "$last" ] || { last=$got; began=$SECONDS; }
    [ $((SECONDS - began)) -lt 15 ] && sleep 1 || break
done
echo "The last answer: $last"
got=$(try "$OLTP" "TABLE small"); [ "$got" = 1 ] || { bad "a read gets: $got"; problems | grep -v store; }
got=$(try "$OLAP" "TABLE small"); [ "$got" = 1 ] || bad "the analytic endpoint says: $got"

tm store-faults --clear >/dev/null 2>&1; began=$SECONDS
ask_within 60 "TABLE small" >/dev/null && echo "a read is answered $((SECONDS - began)) s after the store's return" || { bad "no read for 60 s after the store came back"; problems; }
exit $FAILED

#!/bin/bash
# Bug: L13
# State: mended
. "$(dirname "$0")/../lib.sh"
# Cases: CASE=store, CASE=evict
# promises.md: "Log is trimmed only once it is in the store", and "Any one directory may be lost, and any number but the safekeepers'".
# The store starts once on an empty directory, as when its volume is not mounted, and takes a round's layers and log. When the volume is
# back, with all that it ever had, the waiting manifest is written and names them, and the safekeepers trim. Right: the store or the
# uploader refuses the empty directory, or the round is uploaded again. CONTROL=1 keeps the store down for that time instead.
# CASE=all starts the whole cluster on the empty directory, and not the store alone. CASE=evict empties nothing: the pageservers evict.
node() { timeout 30 "$BIN" node "$1" "$2" --dir "$DIR/c" >/dev/null 2>&1; }
fill() { q "$OLTP" -c "INSERT INTO $1 SELECT g, repeat(md5(g::text), 10) FROM generate_series($2, $3) g"; }
oldest() { for d in "$DIR"/c/nodes/safekeeper-*; do ls "$d/wal" | head -1; done | sort -u | tr '\n' ' '; }
up $([ "${CASE:-}" = evict ] && echo --pageserver-disk 200MB)
BUCKET=$(st "s['store']['dir']")
q "$OLTP" -c "CREATE TABLE t (id int PRIMARY KEY, v text); CREATE TABLE later (LIKE t)" && fill t 1 1000 && tm checkpoint >/dev/null 2>&1 || exit 2

[ "${CASE:=store}" = all ] && tm down --now >/dev/null 2>&1 || node stop store-1
mv "$BUCKET" "$DIR/volume" && mkdir "$BUCKET" || exit 2
if [ $CASE = all ]; then is_refused_with "the bucket holds no database" timeout 60 "$BIN" up --detach --dir "$DIR/c" && exit 0
else [ -n "${CONTROL:-}" ] || node start store-1 || echo "the store does not start on the empty directory"; fi
fill t 1001 200000 || exit 2
for _ in $(seq 25); do sleep 1; [ -n "$(find "$BUCKET" -path '*pages/0/*' -type f | head -1)" ] && break; done; sleep 4
echo "the empty directory has taken $(find "$BUCKET" -type f | wc -l) objects; problems meanwhile: [$(problems)]"
node stop store-1; mv "$BUCKET" "$DIR/under-the-mount"; mv "$DIR/volume" "$BUCKET"; node start store-1 || exit 2

timeout 60 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>"$DIR/err"; echo "the volume is back. checkpoint: status $? $(cat "$DIR/err")"
fill later 1 100000 || exit 2
timeout 60 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>"$DIR/err"; echo "checkpoint: status $? $(cat "$DIR/err")"; sleep 5
echo "objects that only the empty directory has:"; (cd "$DIR/under-the-mount"; find . -type f | while read -r f; do [ -e "$BUCKET/$f" ] || echo "   $f"; done | sort | head -12)
echo "archived_lsn $(st "s['archived_lsn']"); the safekeepers' oldest segment: $(oldest)"
timeout 60 "$BIN" verify --dir "$DIR/c" >/dev/null 2>&1; echo "verify: status $?; problems: [$(problems)]"

if [ $CASE = evict ]; then
    for i in 1 2 3 4; do q "$OLTP" -c "CREATE TABLE more_$i AS SELECT (SELECT string_agg(md5(g || ' ' || k), '') FROM generate_series(1, 50) k) FROM generate_series(1, 60000) g" || exit 2
        timeout 60 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1; done; sleep 5
    timeout 30 "$BIN" handover --dir "$DIR/c" >/dev/null 2>&1; echo "a handover, after 400 MB more in other tables: status $?"
else # The safekeepers and the bucket stay. These directories are caches.
    tm down --now >/dev/null 2>&1; rm -r "$DIR"/c/nodes/{pageserver,primary,query}-*
    timeout 40 "$BIN" up --detach --dir "$DIR/c" >/dev/null 2>"$DIR/err"; echo "up, with the pageservers' directories emptied: status $?"
fi
rows=$(PGCONNECT_TIMEOUT=15 timeout 30 psql -XqAt "$OLTP" -c "SELECT count(*) FROM t" 2>&1 | head -1)
if [ "$rows" != 200000 ]; then
    why=$(grep -aho -m1 'pages/0/[^ ]* is missing from the bucket' "$DIR"/c/logs/*.log | head -1)
    [ -n "$why" ] || [[ $rows =~ ^[0-9]+$ ]] || { echo "$rows"; problems; exit 2; }
    bad "200000 rows were acknowledged. Now: $rows ($why)"
else echo "all 200000 rows are there"; fi
exit $FAILED

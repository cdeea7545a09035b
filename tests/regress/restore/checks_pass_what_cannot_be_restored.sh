#!/bin/bash
# Bug: B155
# State: mended
# CI: no
# CASE=manifest (L47 rest): a backup's dry run "reads it all", but not its plain manifest. With that damaged it passes, and the manual's
#   recipe for putting the backup in the bucket's place fails.
# CASE=layer (W56 rest): "A dry run makes every check that the restore will". Both pass with a damaged image of a table, which is then unreadable.
# CASE=log (L4 rest): `verify` "fails with the name of what is missing". With a run of the archived log missing it says so, and exits 0.
# Right: the check fails, or what it vouches for works. Control: nothing is damaged.
# Cases: CASE=manifest, CASE=layer, CASE=log
. "$(dirname "$0")/../lib.sh"
rot() { local it; for it; do printf rotten | dd of="$it" bs=1 seek=$(($(stat -c %s "$it") / 2)) conv=notrunc status=none || exit 2; done; }
has_rows() { timeout 60 "$BIN" up --detach --dir "$DIR/c" >/dev/null && [ "$(q "$OLTP" -c "SELECT count(*) FROM t")" = 50000 ]; }
manifest() {
    tm backup "$DIR/backup" && tm down || exit 2
    # shellcheck disable=SC2046
    $1 $(find "$DIR/backup/pages" -type f -name '*manifest*')
    tm restore --from "$DIR/backup" --into "$DIR/unused" --dry-run; passes=$?
    rm -r "$DIR"/c/{bucket,nodes}; mv "$DIR/backup" "$DIR/c/bucket"; tm restore && has_rows; works=$?
}
layer() {
    tm checkpoint --compact || exit 2
    for _ in {1..12}; do q "$OLTP" -c "SELECT pg_current_xact_id()"; tm checkpoint; sleep 3; done >/dev/null 2>&1
    tm down --now; rm -r "$DIR/c/nodes"; $1 "$DIR"/c/bucket/lake/tables/*/*/data/*-image.parquet
    tm restore --dry-run && tm restore; passes=$?
    has_rows; works=$?
}
log() {
    tm checkpoint || exit 2
    at=$(q "$OLTP" -c "CREATE TABLE u AS SELECT 1" -c "SELECT pg_current_wal_lsn()" -c "INSERT INTO u VALUES (2)")
    for _ in {1..7}; do tm checkpoint; q "$OLTP" -c "INSERT INTO u VALUES (3)" -c "SELECT pg_switch_wal()" -c "INSERT INTO u VALUES (4)"; done >/dev/null 2>&1
    sleep 3
    for it in "$DIR"/c/bucket/log/*.zst; do IFS=- read -r from to _ <<<"${it##*/}"
        if ((16#$from < 16#${at#*/} && 16#${at#*/} < 16#$to)); then ${1/rot/rm} "$it"; fi; done
    sleep 12; tm verify; passes=$?; echo "problems: [$(problems)]"
    tm restore --to "$at" --into "$DIR/copy" --port $((${PORT:-7400} + 100)); works=$?
}
# shellcheck disable=SC2046
trial() { up $([ $CASE = layer ] && echo --retention 3s); q "$OLTP" -c "CREATE TABLE t AS SELECT g, md5(g::text) FROM generate_series(1, 50000) g" || exit 2
    $CASE "$1" >"$DIR/said" 2>&1; tm down --now 2>/dev/null; rm -rf "$DIR"/{c,copy}; }
: "${CASE:=manifest}"
trial true; [ $passes$works = 00 ] || { cat "$DIR/said"; exit 2; }
trial rot; cat "$DIR/said"; [[ $passes != 0 || $works = 0 ]] || bad "$CASE: the check passes, and what it vouches for fails"
exit $FAILED

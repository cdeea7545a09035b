#!/bin/bash
# Bug: L34
# State: mended
# All disks and the bucket go back, but for `epochs/backups`. Once the log where the backup ends has expired, the other history's backup
# must still be refused: the one that is there has the only copy of a commit.
. "$(dirname "$0")/../lib.sh"
up --replicas 1 --primaries 1 --query-nodes 0 --retention 1s --lake-grace 1s
q "$OLTP" -c "CREATE TABLE t AS SELECT 0 a" && tm down 2>/dev/null && cp -a "$DIR/c" "$DIR/old" || exit 2
up; q "$OLTP" -c "INSERT INTO t SELECT generate_series(1, 1000)" && END=$(tm backup "$DIR/backup" 2>/dev/null) && tm down --now 2>/dev/null || exit 2
mkdir -p "$DIR/old/bucket/epochs"; cp "$DIR/c/bucket/epochs/backups" "$DIR/old/bucket/epochs" && rm -r "$DIR/c" && mv "$DIR/old" "$DIR/c" || exit 2
has_log() { local it; for it in "$DIR"/c/bucket/log/*.zst; do it=${it##*/}; [ "$it" != '*.zst' ] && ((16#${it%%-*} <= 16#${END#*/})) && return; done; }
up; until q "$OLTP" -c "INSERT INTO t SELECT generate_series(2, 10000)" && tm checkpoint --compact >/dev/null 2>&1 || exit 2; ! has_log; do :; done
tm backup "$DIR/backup" 2>&1 | grep -q "keep it" || bad "another history has replaced the backup"
exit $FAILED

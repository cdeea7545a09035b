#!/bin/bash
# Bug: L84
# State: mended
# L13 rest. Promised: `restore` goes on from a lost manifest's spare, saves a surviving safekeeper's WAL, and a dry run makes every check (P136, P139, P148).
# The manifest and all disks but one safekeeper's are lost. The dry run says that the last commit is reached. The restore fails, and advises taking
# that disk away, which gives the commit up. The control keeps the manifest. With BACKUP=1 the bucket is a backup, whose index has the manifest too.
# Cases: BACKUP=0, BACKUP=1
. "$(dirname "$0")/../lib.sh"
up; q "$OLTP" -c "CREATE TABLE t AS SELECT 1 AS n" && { tm checkpoint && tm backup "$DIR/backup"; } >/dev/null 2>&1 || exit 2
q "$OLTP" -c "INSERT INTO t VALUES (2)" && [ "$(q "$OLAP" -c "SELECT count(*) FROM t")" = 2 ] && tm down --now 2>/dev/null || exit 2
rm -r "$DIR"/c/nodes/{pageserver-*,safekeeper-[12]} || exit 2
if [ "${BACKUP:-0}" = 1 ]; then rm -r "$DIR/c/bucket" && cp -a "$DIR/backup" "$DIR/c/bucket" || exit 2; fi
cp -a "$DIR/c" "$DIR/saved" && tm restore >/dev/null 2>&1 || exit 2
up; [ "$(q "$OLTP" -c "SELECT count(*) FROM t")" = 2 ] && tm down --now 2>/dev/null || exit 2
rm -r "$DIR/c" && mv "$DIR/saved" "$DIR/c" && rm "$DIR/c/bucket/pages/0/manifest" || exit 2
reach=$(tm restore --dry-run 2>"$DIR/err") || { bad "the dry run refuses: $(tail -n 1 "$DIR/err")"; exit 1; }
tm restore >/dev/null 2>"$DIR/err" || tm restore >/dev/null 2>"$DIR/err" ||
    { bad "the dry run reaches $reach, and restore fails twice: $(tail -n 1 "$DIR/err")"; exit 1; }
up; [ "$(q "$OLTP" -c "SELECT count(*) FROM t")" = 2 ] || bad "a commit is lost"
exit $FAILED

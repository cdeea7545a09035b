#!/bin/bash
# Bug: L85
# State: mended
# Promised: `restore` undeletes what it needs from the bucket's versions, saves a surviving safekeeper's WAL, and a dry run makes every check (P136, P139, P142).
# A stray deletion hides the newest run of log, and only one safekeeper's disk is left, with a later commit. The dry run reaches that commit.
# The restore calls the bucket an older copy, and advises taking the disk away. CONTROL=1 deletes nothing.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/versioned.inc"
versioned; up --store s3://lake/main
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 AS n" && tm checkpoint >/dev/null 2>&1 && q "$OLTP" -c "INSERT INTO t VALUES (2)" || exit 2
{ tm node stop pageserver-1 && tm node stop pageserver-2 && tm down; } >/dev/null 2>&1 || exit 2
up; q "$OLTP" -c "INSERT INTO t VALUES (3)" && [ "$(q "$OLAP" -c "SELECT count(*) FROM t")" = 3 ] && tm down --now 2>/dev/null || exit 2
rm -r "$DIR"/c/nodes/{pageserver-*,safekeeper-[12]} || exit 2
[ -n "${CONTROL:-}" ] || boto "s.delete_object(Bucket='lake', Key=keys('main/log/')[-1])" || exit 2
reach=$(tm restore --dry-run 2>"$DIR/err") || { cat "$DIR/err"; exit 2; }
tm restore >/dev/null 2>"$DIR/err" || tm restore >/dev/null 2>"$DIR/err" ||
    { bad "the dry run reaches $reach, and restore fails twice: $(tail -n 1 "$DIR/err")"; exit 1; }
up; [ "$(q "$OLTP" -c "SELECT count(*) FROM t")" = 3 ] || bad "a commit is lost"
exit $FAILED

#!/bin/bash
# Bug: L13
# State: mended
# "The bucket alone brings back the database." All disks are lost, one shard's manifest is missing and the other's damaged. The start of the log
# has expired, and there are later rounds. Right: every row comes back. With the last log lost too, `restore` refuses.
. "$(dirname "$0")/../lib.sh"
BUCKET=$DIR/c/bucket
up --shards 2 --replicas 1 --primaries 1 --retention 5s --cut-interval 1s --lake-grace 1s
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 50000) AS n" && tm checkpoint --compact >/dev/null 2>&1 && tm down 2>/dev/null || exit 2
up --retention 1h
for n in 1 2; do q "$OLTP" -c "CREATE TABLE t$n AS TABLE t" -c "INSERT INTO t VALUES (0)" && tm checkpoint >/dev/null 2>&1 || exit 2; done
tm down --now 2>/dev/null; rm -r "$DIR/c/nodes" "$BUCKET/pages/0/manifest" && truncate -s 9 "$BUCKET/pages/1/manifest" || exit 2
[ -z "${NO_SPARES:-}" ] || rm "$BUCKET"/pages/?/spare || exit 2
LAST=$(find "$BUCKET/log" -type f | sort | tail -1); mv "$LAST" "$DIR/last"
tm restore 2>&1 | grep -q manifest || bad "without the last log, restore does not name the manifest"
mv "$DIR/last" "$LAST"
tm restore >/dev/null 2>"$DIR/err" || { bad "$(cat "$DIR/err")"; exit 1; }
up; [ "$(q "$OLTP" -c "SELECT count(*) FROM t")" = 50002 ] || bad "rows are lost"
tm checkpoint --compact >/dev/null 2>&1 && tm verify >/dev/null 2>&1 || bad "the restored cluster is not whole: $(problems)"
exit $FAILED

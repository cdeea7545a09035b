#!/bin/bash
# Bug: B765
# State: mended
# Promised: `branch detach` "copies the borrowed objects, restarts the branch", and "if a command is interrupted, run it again" (docs/branches.md).
# What happens: S3 may answer DeleteObjects with 200, and InternalError or SlowDown for a key. If that key is the loan's list, `detach` fails after it has stopped
# the branch and struck it off. The branch stays down, and the same command again knows no such branch. The control: the same answer for another key that it deletes.
. "$(dirname "$0")/../lib.sh"
also_stop() { for it in first second; do "$BIN" down --now --dir "$DIR/$it"; done; }
s3
up --store s3://lake/main --query-nodes 0
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) n" || exit 2
for case in 'first /borrowed$' 'second ^main/loans/[0-9]'; do name=${case% *}
    url=$(tm branch create $name --into "$DIR/$name" 2>"$DIR/err") || { cat "$DIR/err"; exit 2; }
    echo "${case#* }" >"$S3/undeleted"
    tm branch detach $name >/dev/null 2>"$DIR/err" || { tail -n 1 "$DIR/err" | cut -c1-200; tm branch detach $name >/dev/null; }
    [ "$(q "$url" -c "SELECT count(*) FROM t" 2>/dev/null)" = 1000 ] && echo "ok: $name is detached, and runs" || bad "$name is down after two attempts"
    [ $name = second ] || [ $FAILED = 0 ] || exit 2
    "$BIN" down --now --dir "$DIR/$name" >/dev/null 2>&1
done
exit $FAILED

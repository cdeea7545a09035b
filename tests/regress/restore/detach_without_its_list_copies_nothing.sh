#!/bin/bash
# Bug: L508
# State: mended
# Promised (docs/branches.md): `detach` makes a branch independent. If the object `borrowed` was lost, it copied nothing, succeeded,
# and returned the loan, so that the parent deleted the branch's data. The control is the second `detach`, with the object put back.
. "$(dirname "$0")/../lib.sh"
branch() { "$BIN" "$@" --dir "$DIR/b"; }
also_stop() { branch down --now; }
ask() { python3 -c "
import sys, urllib.request as it
it.urlopen(it.Request('$AWS_ENDPOINT/b/branch/borrowed', sys.stdin.buffer.read(), method='$1'))"; }
s3; up --store s3://b/main --replicas 1 --primaries 1
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 10000) n" && tm checkpoint --compact || exit 2
tm branch create b --into "$DIR/b" --port $((${PORT:-7400} + 100)) --store s3://b/branch || exit 2
branch down && rm -r "$DIR/b/nodes" && cp "$S3/objects/branch%2Fborrowed" "$DIR/list" && ask DELETE </dev/null || exit 2
tm branch detach b && { bad "it has returned the loan, and copied nothing"; exit 1; }
ask PUT <"$DIR/list" && tm branch detach b && tm down --now && rm "$S3"/objects/main%2F* && url=$(branch up --detach) || exit 2
[ "$(q "$url" -c "SELECT sum(n) FROM t")" = 50005000 ] || bad "the detached branch lacks rows"
exit $FAILED

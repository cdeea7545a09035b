#!/bin/bash
# Bug: B104
# State: mended
# CI: no
# B104. `restore --dry-run` removes the note of a clean stop, and `up` then refuses. CONTROL=1 leaves the dry run out.
. "$(dirname "$0")/../lib.sh"
up --replicas 1 --primaries 1
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 n" && tm down || exit 2
rm -r "$DIR"/c/nodes/safekeeper-[12]
[ -n "${CONTROL:-}" ] || tm restore --dry-run
tm up --detach >/dev/null || bad "the dry run has changed what up does"
exit "$FAILED"

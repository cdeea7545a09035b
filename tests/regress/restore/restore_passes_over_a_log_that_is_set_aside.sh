#!/bin/bash
# Bug: L290
# State: mended
# Promised (restore/README.md): a restore takes back the log that a safekeeper has set aside for want of `progress`.
# That holds too if a pageserver has a layer beyond the bucket's log, as one has within seconds of a commit.
# The controls are WAIT_FOR_LAYER=0, and KEEP_PROGRESS=1.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0; q "$OLTP" -c "CREATE TABLE t (pad text)" && tm checkpoint >/dev/null 2>&1 && tm store-faults --stall >/dev/null 2>&1 || exit 2
[ "${WAIT_FOR_LAYER:-1}" = 0 ] || q "$OLTP" -c "CREATE TABLE big AS SELECT repeat('x', 900) FROM generate_series(1, 100000)" || exit 2
q "$OLTP" -c "INSERT INTO t VALUES ('acknowledged')" || exit 2
until [ "$(st "len({x['commit'] for x in n.values() if x['role'] in ('safekeeper', 'pageserver')})")" = 1 ]; do sleep 0.2; done; sleep 2
tm down --now >/dev/null 2>&1; rm -r "$DIR"/c/nodes/safekeeper-{1,2}/*; [ -n "${KEEP_PROGRESS:-}" ] || rm "$DIR/c/nodes/safekeeper-3/progress"
tm restore 2>&1 || exit 2; up
[ "$(q "$OLTP" -c "TABLE t")" = acknowledged ] || bad "the commit is given up, though safekeeper-3 has it"
exit $FAILED

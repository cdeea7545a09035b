#!/bin/bash
# Bug: B196
# State: mended
# CI: no
# Promised: a handover refuses while an unlogged table has rows, until it is given --discard-unlogged.
# The table's placeholder in the leader's directory is cut to nothing. The leader still has the rows, and the handover discards them.
# Control: the handover before the damage. POSTGRES=18 tries that version.
. "$(dirname "$0")/../lib.sh"
up --postgres "${POSTGRES:-15}" --query-nodes 0
file=$(q "$OLTP" -c "CREATE UNLOGGED TABLE t AS SELECT generate_series(1, 1000)" -c "SELECT pg_relation_filepath('t')") || exit 2
tm handover 2>&1 | grep -q 'unlogged tables have rows' || exit 2
(cd "$(st "[x['dir'] for x in n.values() if x['state'] == 'leading'][0]")"/pgdata-*/base/.. && truncate -s 0 "$file") || exit 2
before=$(q "$OLTP" -c "SELECT count(*) FROM t" 2>&1) || { echo "$before"; [[ $before == *"could not read block"* ]] && exit 0; exit 2; }
tm handover >/dev/null 2>&1 && bad "the handover did not refuse: $before rows before it, $(q "$OLTP" -c "SELECT count(*) FROM t") after"
exit $FAILED

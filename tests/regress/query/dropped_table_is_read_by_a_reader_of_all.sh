#!/bin/bash
# Bug: S23
# State: mended
# S23 rest. docs/security.md: "A dropped table can be read in the past only by its owner and superusers", and no node honours a right once its
# withdrawal has returned. The query node is paused, and then cannot reach the pageservers. A table with no grants is dropped, or a whole database.
# That returns at once, and a member of pg_read_all_data reads on at `available`. Right: the drop waits for the node. The control reads before.
# Cases: WHAT=TABLE, WHAT=DATABASE
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; role
q "$OLTP" -c "CREATE DATABASE pay" -c "GRANT pg_read_all_data TO u" && q "${OLTP%/*}/pay" -c "CREATE TABLE pay AS SELECT 100" || exit 2
open reader "${U_OLAP%/*}/pay"
[ "$(tell reader "TABLE pay; SET tidemark.read_at = available")" = 100 ] || exit 2
[ "${WHAT:=TABLE}" = TABLE ] && FROM=pay || FROM=postgres
read -ra NODE < <(pids query); read -ra PAGESERVERS < <(pids pageserver)
# The step that the node has asked for ends at this commit.
kill -STOP "${NODE[@]}"; q "$OLTP" -c "CREATE TABLE other ()" && tm checkpoint >/dev/null 2>&1 || exit 2
q "${OLTP%/*}/$FROM" -c "DROP $WHAT pay" & DROP=$!
has_returned() { ! kill -0 $DROP 2>/dev/null; }
for _ in {1..50}; do has_returned || sleep 0.1; done
if has_returned; then
    wait $DROP || exit 2
    kill -KILL "${PAGESERVERS[@]}"; kill -CONT "${NODE[@]}"
    bad "the drop has returned without the node, at which the role then gets: $(tell reader "TABLE pay")"
else
    kill -CONT "${NODE[@]}"; wait $DROP || exit 2
    [ "$(tell reader "TABLE pay")" != 100 ] || bad "the role reads the table after its drop has returned"
fi
exit $FAILED

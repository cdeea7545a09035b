#!/bin/bash
# Bug: W67
# State: mended
# Promised: a sequence never repeats a value that a client has seen. It is drawn by a superuser's alias of nextval, in a transaction that stays open.
# The leader is then killed.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
up --query-nodes 0
q "$OLTP" -c "CREATE SEQUENCE s; CREATE FUNCTION draw(regclass) RETURNS bigint LANGUAGE internal AS 'nextval_oid'" || exit 2
leader=$(st "*[p for x in n.values() if x['state'] == 'leading' for p in x['pids']]")
seen=$(q "$OLTP" -c BEGIN -c "SELECT max(draw('s')) FROM generate_series(1, 100)" -c "\\! kill -9 $leader"); [ "$seen" = 100 ] || exit 2
got=$(ask_within 120 "SELECT nextval('s')") || exit 2
[ "$got" -gt 100 ] || bad "100 was seen, and then $got was drawn"
exit $FAILED

#!/bin/bash
# Bug: W135
# State: mended
# Promised: PostgreSQL's answer or a clear error (P34). Unlogged tables are refused (P182).
# Happens: their size is given as 0, with no error or notice.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE kept AS SELECT generate_series(1, 10000); CREATE UNLOGGED TABLE staged AS TABLE kept" || exit 2
size() { q "$1" -c "SELECT pg_relation_size('$2')" 2>&1; }
[ "$(size "$OLAP" kept)" = "$(size "$OLTP" kept)" ] || exit 2
want=$(size "$OLTP" staged) got=$(size "$OLAP" staged)
[[ $got == "$want" || $got == *ERROR* ]] || bad "the size of an unlogged table: expected $want or 0A000, got $got"
exit $FAILED

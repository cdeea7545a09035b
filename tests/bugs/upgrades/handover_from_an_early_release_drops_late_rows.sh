#!/bin/bash
# L79 rest. Promised: a handover ends no unlogged rows without --discard-unlogged (P156). A leader of $OLD (a6a0212) cannot hold writers back,
# so it acknowledges a row after the command has looked. The pause of the pageservers only widens that gap.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../answers/asking.sh"
[ -x "${OLD:-}" ] || { echo "set OLD to the program of a6a0212"; exit 2; }
NEW=$BIN BIN=$OLD; up; open writer "$OLTP"
# The primary can write on only with pages that it has, so all is done beforehand.
said=$(tell writer "CREATE UNLOGGED TABLE u (n int); INSERT INTO u VALUES (1); TRUNCATE u; CREATE TABLE t (); INSERT INTO t SELECT; TABLE u; CHECKPOINT")
paused=$(pids pageserver); kill -STOP $paused; said+=$(tell writer "INSERT INTO t SELECT")
"$NEW" handover --dir "$DIR/c" & handover=$!
sleep 2; said+=$(tell writer "INSERT INTO u VALUES (1) RETURNING n")
[ "$said" = 1 ] || { echo "$said"; exit 2; }
kill -CONT $paused; wait $handover
[ "$(ask "$OLTP" "SELECT count(*) FROM u")" != 0 ] || bad "the row is gone"
exit $FAILED

#!/bin/bash
# Bug: C6
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Cases: HOW=cut, HOW=head
# imaging/README.md: "If the publisher cannot go on without the object, it writes that table anew." A cut holds nothing that the pages
# do not. But with the newest cut's object lost (HOW=head: with lake/head damaged) no publisher ever starts again, no analyst can log in,
# `checkpoint` neither ends nor fails, and `up` fails and stops the transaction endpoint too. CONTROL=1 loses nothing.
up --cut-interval 1s
BUCKET=$(st "s['store']['dir']"); NODES=$(st "' '.join(n)")
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) AS id" && tm checkpoint >/dev/null 2>&1 && tm down 2>/dev/null || exit 2
if [ -n "${CONTROL:-}" ]; then :
elif [ "${HOW:-}" = head ]; then printf X | dd of="$BUCKET/lake/head" bs=1 seek=30 conv=notrunc status=none
else rm "$(find "$BUCKET/lake/cuts" -name '*.cut' ! -newer "$BUCKET/lake/head" | sort | tail -1)"; fi    # A later one was never published.
rm -r "$DIR"/c/nodes/{pageserver,query}-*
for name in $NODES; do timeout 10 "$BIN" node start "$name" --dir "$DIR/c" >/dev/null 2>&1; done
for _ in $(seq 30); do q "$OLTP" -c "INSERT INTO t VALUES (0)" 2>/dev/null && break; sleep 1; done
[ "$(q "$OLTP" -c "SELECT count(*) FROM t")" = 1001 ] || exit 2
timeout 70 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1; [ $? = 124 ] && bad "checkpoint has neither ended nor failed in 70 s"
got=$(q "$OLAP" -c "SELECT count(*) FROM t" 2>&1); [ "$got" = 1001 ] || bad "the row store has all 1001 rows, and an analyst gets: ${got##*failed: }"
problems
exit $FAILED

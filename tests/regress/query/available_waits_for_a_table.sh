#!/bin/bash
# Bug: B27
# State: open
# Race: it shows by a wait, whose length depends on the machine.
. "$(dirname "$0")/../lib.sh"
# `available` "does not wait". But a block has one position, and a session never goes back. So a statement waits, and fails after `max_wait`,
# for a table that is still taking in a large change at the position that an earlier one has read. A new session is the control.
up --tail-memory 1MB; tm down >/dev/null 2>&1; sed -i 's/^spill_bytes.*/spill_bytes = 4000000/' "$DIR/c/cluster.toml"; up
q "$OLTP" -c "CREATE TABLE large (n int, note text); CREATE TABLE small (n int)" && tm checkpoint >/dev/null 2>&1 || exit 2
for node in "$DIR"/c/nodes/pageserver-*; do touch "$node/hold-transcoder"; done
q "$OLTP" -c "INSERT INTO large SELECT n, repeat('x', 1000) || n FROM generate_series(1, 40000) n; INSERT INTO small VALUES (1)" || exit 2
until [ "$(q "$OLAP" -c "TABLE small")" = 1 ]; do [ $SECONDS -lt 150 ] || exit 2; done
available="SET tidemark.read_at = 'available'"
echo "a new session counts $(q "$OLAP" -c "$available" -c "SELECT count(*) FROM large") rows"
answer=$(q "$OLAP" -c "$available" -c "BEGIN ISOLATION LEVEL REPEATABLE READ" -c "TABLE small" -c "SELECT count(*) FROM large" 2>&1) || bad "$answer"
rm "$DIR"/c/nodes/pageserver-*/hold-transcoder
exit $FAILED

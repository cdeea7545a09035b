#!/bin/bash
# Bug: W131
# State: mended
# Needs: release 7f11d97
# W57 rest. Promised: SERIALIZABLE reads only at a position that no serializable writer spans, or fails with 40001 (P173, P213).
# At a position that $OLD (7f11d97) wrote, a report sees a closed batch without a receipt that then committed into it. The control has the same history after the upgrade.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
[ -x "${OLD:-}" ] || { echo "set OLD to the program of 7f11d97"; exit 2; }
history() { q "$OLTP" -c "CREATE TABLE $1_batch AS SELECT 1 AS open; CREATE TABLE $1_receipt (batch int)" || exit 2; open $1 "$OLTP"
    [ -z "$(tell $1 "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO $1_receipt TABLE $1_batch")" ] &&
    THEN=$(q "$OLTP" -c "BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE $1_batch SET open = 2; COMMIT" -c "SELECT pg_current_wal_lsn()") && [ -z "$(tell $1 COMMIT)" ] || exit 2; }
report() { ask "$OLAP" "SET tidemark.read_at = '$THEN'" "BEGIN ISOLATION LEVEL SERIALIZABLE" "SELECT (TABLE $1_batch), count(*) FROM $1_receipt WHERE batch = 1"; }
NEW=$BIN BIN=$OLD; up; history early; tm down >/dev/null 2>&1 || exit 2
BIN=$NEW; up; got=$(report early); echo "$got"
history control; [[ $(report control) = *40001* ]] || exit 2
[ "$got" != "2|0" ] || bad "batch 1 is closed with no receipt; expected 40001"
exit $FAILED

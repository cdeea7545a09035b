#!/bin/bash
# Bug: S27
# State: mended
# A cluster from `restore --to` has "no earlier history". Yet its analysts read rows that were deleted before its position.
# Control: its present rows are right.
. "$(dirname "$0")/../lib.sh"
up; role
k() { "$BIN" --dir "$DIR/k" "$@"; }
also_stop() { k down --now; }
q "$OLTP" -c "CREATE TABLE t AS SELECT 'secret' card" -c "GRANT SELECT ON t TO u" && tm checkpoint >/dev/null 2>&1 || exit 2
BEFORE=$(q "$OLTP" -c "SELECT now()" -c "UPDATE t SET card = 'masked'" -c "VACUUM FULL t") && AT=$(tm checkpoint 2>/dev/null) || exit 2
tm restore --to "$AT" --into "$DIR/k" --port $((${PORT:-7400} + 100)) >/dev/null 2>&1 && tm down --now 2>/dev/null || exit 2
k up --detach --port "${PORT:-7400}" >/dev/null 2>&1 && [ "$(q "$U_OLAP" -c "TABLE t")" = masked ] || exit 2
[ "$(q "$U_OLAP" -c "SET tidemark.read_at = '$BEFORE'" -c "TABLE t")" != secret ] || bad "an analyst of the copy reads the value from before it was masked"
exit $FAILED

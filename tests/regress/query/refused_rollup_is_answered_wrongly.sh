#!/bin/bash
# Bug: W119
# State: mended
# Promised: PostgreSQL's answer or a clear error (P34, P180).
# Happens: the engine refuses keys of grouping sets that differ only in a parameter, but only at Parse. With the default tidemark.fallback the row store
# describes the statement instead, and at Bind the engine runs it after all. If the parameters are equal, subtotals come as copies of the detail rows.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE sale AS SELECT timestamp '2024-03-05' sold, 100 amount" || exit 2
python3 - "$OLTP" "$OLAP" <<'PY'
import sys, wire
pg, tm = (wire.Client(it, timeout=60) for it in sys.argv[1:])
SQL = "SELECT date_trunc($1, sold), date_trunc($2, sold), sum(amount) FROM sale GROUP BY ROLLUP (date_trunc($1, sold), date_trunc($2, sold)) ORDER BY 1, 2"
def differs(*values):
    want, got = ([it for it in c.ask(wire.parse(SQL) + wire.bind(values=values) + wire.execute() + wire.SYNC) if it[0] in "DEH"] for c in (pg, tm))
    if got not in (want, ["E:0A000"]): print(f"BAD: {values}\n  expected {want}\n  got      {got}"); return True
sys.exit(2 if differs("year", "month") else 1 if differs("month", "month") else 0)
PY
FAILED=$?
exit $FAILED

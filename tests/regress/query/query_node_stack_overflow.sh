#!/bin/bash
# State: mended
# CI: no
# One statement from a role with no grant at all ends the query node's process.
. "$(dirname "$0")/../lib/base.sh"; up; role
row=$(printf 'x,%.0s' $(seq "${WIDTH:-20000}"))x
echo "SELECT ($row) < ($row) FROM generate_series(1, 1) x" | timeout 60 psql -XqAt "$U_OLAP" 2>&1 | head -1 | cut -c1-200
q "$OLAP" -c SELECT >/dev/null 2>&1 || bad "the node is gone: $(grep -h 'stack overflow' "$DIR"/c/logs/query*)"
exit $FAILED

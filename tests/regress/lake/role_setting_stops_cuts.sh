#!/bin/bash
# State: mended
# CI: no
# A role with no grant stores four long settings for itself. They are part of every cut's catalog.
. "$(dirname "$0")/../lib/base.sh"; up; role
for scope in "" "IN DATABASE "{postgres,template0,template1}; do q "$U_OLTP" -c "DO \$\$ BEGIN EXECUTE
    format('ALTER ROLE u $scope SET search_path = %L', repeat('x', ${MB:-270} << 20)); END \$\$" 2>&1 | cut -c1-80; done
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 AS n"
watch 20 20000
timeout 60 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1 || bad "no cut"
problems; echo "peak MB: pageservers $(peak_mb pageserver-1) and $(peak_mb pageserver-2), query node $(peak_mb query-1)"
exit $FAILED

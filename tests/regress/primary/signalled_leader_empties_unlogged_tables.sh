#!/usr/bin/env bash
# Bug: L12
# State: mended
. "$(dirname "$0")/../lib.sh"
# L12. A service manager stops a node with SIGTERM, which is as planned as `node stop`. PostgreSQL keeps
# unlogged tables over that. Passes if the rows stay, also because the leader does not stop.
up
q "$OLTP" -c "CREATE UNLOGGED TABLE cart AS SELECT generate_series(1, 3) AS id" || exit 2
pid=$(st "next(x['pids'][0] for x in n.values() if x['state'] == 'leading')") && kill -TERM "$pid" || exit 2
timeout 20 tail --pid="$pid" -f /dev/null
rows=$(q "$OLTP" -c "SELECT count(*) FROM cart") || exit 2
[ "$rows" = 3 ] || bad "after the signal, $rows of 3 rows are left"
exit $FAILED

#!/bin/bash
# State: mended
# CI: no
# A read-only transaction, with no writer anywhere, after a failover, with a cache of 64 MB.
. "$(dirname "$0")/../lib/base.sh"; up --primary-cache 64MB
q "$OLTP" -c "CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT n, repeat('x', 900) FROM generate_series(1, 600000) n"
tm handover >/dev/null 2>&1; leader=$(st "[x['dir'] for x in n.values() if x['state'] == 'leading'][0]")
mb=$(q "$OLTP" -c "BEGIN READ ONLY" -c "SELECT FROM t WHERE n < 0" -c "\\! sleep 2; du -sm '$leader' | cut -f1" | tail -n 1)
[ "$mb" -lt 200 ] || bad "the primary's directory has $mb MB"
exit $FAILED

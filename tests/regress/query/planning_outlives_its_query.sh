#!/bin/bash
# State: mended
# CI: no
# A role with no grant sends a chain of WITH queries. It times out and its client leaves, but planning goes on.
. "$(dirname "$0")/../lib/base.sh"; up --query-memory 256MB; role; n=${LENGTH:-9000}
{ echo "SET statement_timeout = '2s'; WITH a0 AS (SELECT x FROM generate_series(1, 2) x)"
  for i in $(seq $n); do echo ", a$i AS (SELECT x FROM a$((i - 1)) LIMIT 5)"; done; echo "TABLE a$n;"; } | q "$U_OLAP"
watch 60 "${LIMIT_MB:-4000}"; echo "peak $(peak_mb query-1 2>/dev/null) MB; $(grep -h 'stack overflow' "$DIR"/c/logs/query*)"
exit $FAILED

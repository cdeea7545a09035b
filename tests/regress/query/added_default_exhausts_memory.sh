#!/bin/bash
# State: mended
# CI: no
# ADD COLUMN with a default of 500 kB, which touches no page, on a table of 1.3 MB that has eight small files.
. "$(dirname "$0")/../lib/base.sh"; up
q "$OLTP" -c "CREATE TABLE t (n int) WITH (autovacuum_enabled = off)"
for _ in $(seq 8); do q "$OLTP" -c "INSERT INTO t SELECT generate_series(1, 4500)"; tm checkpoint >/dev/null 2>&1; done
q "$OLTP" -c "ALTER TABLE t ADD COLUMN terms text DEFAULT repeat('x', ${BYTES:-500000})"
watch 60 "${LIMIT_MB:-6000}"
exit $FAILED

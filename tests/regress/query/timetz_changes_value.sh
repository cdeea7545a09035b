#!/bin/bash
# State: mended
# A timetz whose offset has three digits comes back from Parquet as another value.
. "$(dirname "$0")/../lib/base.sh"; up
q "$OLTP" -c "CREATE TABLE t AS SELECT '12:00+00'::timetz AT TIME ZONE interval '100 hours' AS x"
tm checkpoint >/dev/null 2>&1; sleep 3
rows=$(q "$OLTP" -c 'TABLE t'); columns=$(q "$OLAP" -c 'TABLE t')
[ "$rows" = "$columns" ] || bad "row store $rows, columnar $columns"
tm verify; tm checkpoint --compact
exit $FAILED

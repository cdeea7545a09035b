#!/bin/bash
# Bug: W184
# State: mended
# W184. A temporary table's indexes and sequences have the names that PostgreSQL gives them, and no others. Each is tried with IF NOT EXISTS.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error" MUST_ANSWER=1
up
LONG=$(printf 'é%.0s' {1..30})
MADE="CREATE TEMP TABLE t_a_key (n int);
    CREATE TEMP TABLE t (a int UNIQUE, b serial UNIQUE, c int GENERATED ALWAYS AS IDENTITY, CONSTRAINT named UNIQUE (b), UNIQUE (a, b) INCLUDE (c), PRIMARY KEY (b));
    CREATE INDEX ON t (a); CREATE UNIQUE INDEX ON t (a); CREATE INDEX ON t (a) INCLUDE (a);
    CREATE TEMP TABLE $LONG (x$LONG int UNIQUE, k int PRIMARY KEY); CREATE TEMP TABLE gone (a int PRIMARY KEY); DROP TABLE gone;"
NAMES=$(q "$OLTP" <<<"$MADE SELECT relname FROM pg_class WHERE relnamespace = pg_my_temp_schema()") && [ "$(wc -l <<<"$NAMES")" = 13 ] || exit 2
for name in $NAMES t_pkey t_b_key t_a_b_key t_a_idx2 gone_pkey; do
    same "$MADE CREATE TEMP TABLE IF NOT EXISTS $name AS SELECT 1 AS n; CREATE TEMP TABLE other (a int CONSTRAINT $name UNIQUE); DROP TABLE t, $LONG; SELECT count(*) FROM $name;"
done
same "CREATE TEMP TABLE t (a int CONSTRAINT t UNIQUE);"
same "CREATE TEMP TABLE t (tableoid int);"
same "CREATE TEMP TABLE t (west) AS SELECT 1 AS xmin; TABLE t;"
exit $FAILED

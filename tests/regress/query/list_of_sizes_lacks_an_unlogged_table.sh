#!/bin/bash
# Bug: W135
# State: mended
# W135. In a list of tables, an unlogged one's size is null (P34).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
SIZES="SELECT relname, pg_relation_size(oid) FROM pg_class WHERE relname LIKE 'own%' ORDER BY 1;"
q "$OLTP" -c "CREATE TABLE own AS SELECT generate_series(1, 1000)" || exit 2
control "$SIZES"
q "$OLTP" -c "CREATE UNLOGGED TABLE own_too AS TABLE own" || exit 2
same "$SIZES"
exit $FAILED

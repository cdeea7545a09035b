#!/bin/bash
# Bug: W135
# State: mended
# W135. A sum or a filter of sizes passes over an unlogged table (P34). Lists that leave it out must still answer.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
SIZES="SELECT sum(pg_relation_size(oid)) FROM pg_class WHERE relname LIKE 'own%'"
q "$OLTP" -c "CREATE TABLE own AS SELECT generate_series(1, 1000)" || exit 2
control "$SIZES;"
q "$OLTP" -c "CREATE UNLOGGED TABLE own_too AS TABLE own" || exit 2
same "$SIZES;"
same "SELECT relname, pg_table_size(oid) FROM pg_class WHERE relname LIKE 'own%' AND pg_table_size(oid) > 0 ORDER BY 1;"
MUST_ANSWER=1 same "$SIZES AND relpersistence = 'p';"
for list in '\dt+' "SELECT relname, pg_size_pretty(pg_relation_size(oid)) FROM pg_class WHERE relname LIKE 'own%' ORDER BY pg_total_relation_size(oid), 1;"; do
    same "$list"
done
MUST_ANSWER=1 same '\dt+ own'
MUST_ANSWER=1 same "SELECT relname, pg_relation_size(oid) FROM pg_class WHERE relname LIKE 'own%' AND relpersistence = 'p' ORDER BY 2;"
exit $FAILED

#!/bin/bash
# Bug: B233
# State: mended
# Dropping a schema with a like collation of the same name spoils prepared statements that never used it (P117).
# A temporary table cannot tell which of the two it has, and may be refused.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
up --postgres "${TIDEMARK_POSTGRES:-15}"
for schema in a b c; do
    q "$OLTP" -c "CREATE SCHEMA $schema; CREATE COLLATION $schema.de (provider = icu, locale = 'de'); CREATE TABLE $schema.t AS SELECT 'x' COLLATE $schema.de AS w" || exit 2
done
around() { answer "$OLAP" "$1
    \\! psql -Xq '$OLTP' -c '$2'
    $3" | tail -n 1; }
[ "$(around "CREATE TEMP TABLE own AS TABLE b.t;" "DROP TABLE c.t" "TABLE own;")" = x ] || exit 2
got=$(around "CREATE TEMP TABLE own AS TABLE b.t;" "DROP SCHEMA c CASCADE" "TABLE own;"); [[ $got == x || $got == *0A000 ]] || bad "the temporary table: $got"
got=$(around "PREPARE p AS TABLE b.t; EXECUTE p;" "DROP SCHEMA a CASCADE" "EXECUTE p;"); [ "$got" = x ] || bad "the prepared statement: $got"
exit $FAILED

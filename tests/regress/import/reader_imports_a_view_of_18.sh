#!/bin/bash
# Bug: B54
# State: mended
# From 18 on, a role that may only read can import another's materialized view, since a plain COPY reads that.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 18; up --query-nodes 0 --postgres 18
q "$SOURCE/postgres" -c "CREATE ROLE app; CREATE ROLE reader LOGIN IN ROLE pg_read_all_data" -c "CREATE DATABASE shop OWNER app" &&
    q "$SOURCE/shop" -c "SET ROLE app; CREATE MATERIALIZED VIEW drawn AS SELECT random()" || exit 2
tm import "${SOURCE/postgres@/reader@}/shop" || bad "it is refused"
[ "$(q "${OLTP%/*}/shop" -c "TABLE drawn")" = "$(q "$SOURCE/shop" -c "TABLE drawn")" ] || bad "the view has other rows"
exit "$FAILED"

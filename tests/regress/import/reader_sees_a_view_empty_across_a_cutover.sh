#!/usr/bin/env bash
# Bug: W143
# State: mended
# Promised: the copy answers queries while it follows, and they are right.
# `cutover` renews a materialized view by TRUNCATE and a plain COPY. A transaction whose snapshot is older then finds the view
# empty, which it never was. PostgreSQL's own REFRESH freezes the new rows, so that every snapshot has them.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
q "$SOURCE/postgres" -c "CREATE DATABASE shop" && q "$SOURCE/shop" -c "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2);
    CREATE MATERIALIZED VIEW v AS TABLE t" && follow shop && q "$SOURCE/shop" -c "UPDATE t SET id = -id" || exit 2
across() { q "$1" -c "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT WHERE false" -c "\\! $2 >&2" -c "SELECT count(*) FROM v"; }
[ "$(across "$SOURCE/shop" "psql -X $SOURCE/shop -c 'REFRESH MATERIALIZED VIEW v'")" = 2 ] || exit 2; echo "control: 2 rows across a refresh"
rows=$(across "${OLTP%/*}/shop" "$BIN cutover $SOURCE/shop --dir $DIR/c") || exit 2
[ "$rows" = 2 ] || bad "the view has $rows rows across the cutover"
exit $FAILED

#!/bin/bash
# Bug: B221
# State: mended
# CI: no
# B221 is PostgreSQL's own: a stock server of the cluster's version cannot restore these either. Right: `import` fails, says why, and leaves no database.
# Cases: TIDEMARK_POSTGRES=15, TIDEMARK_POSTGRES=18
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
if [ "${TIDEMARK_POSTGRES:=15}" = 15 ]; then WORD=ll_to_earth
    SCHEMA="CREATE EXTENSION earthdistance VERSION '1.1' CASCADE; CREATE TABLE t (a float8, b float8); CREATE INDEX ON t USING gist (ll_to_earth(a, b))"
else WORD="contains an identity column"
    SCHEMA="CREATE TABLE t (id int NOT NULL) PARTITION BY LIST (id); CREATE TABLE p (id int GENERATED ALWAYS AS IDENTITY); ALTER TABLE t ATTACH PARTITION p DEFAULT"
fi
q "$SOURCE/postgres" -c "CREATE DATABASE shop" && q "$SOURCE/shop" -c "$SCHEMA" && "$PGBIN/pg_dump" "$SOURCE/shop" >"$DIR/dump" || exit 2
tm import "$SOURCE/shop" >"$DIR/told" 2>&1 && exit 0
grep "$WORD" "$DIR/told" && ! q "${OLTP%/*}/shop" -c "" || bad "import does not name the cause, or leaves a database"
ctl pg stop; rm -r "$DIR/pg"; stock "$TIDEMARK_POSTGRES"
q "$SOURCE/postgres" -f "$DIR/dump" 2>&1 | grep "$WORD" || bad "stock PostgreSQL restores it"
exit $FAILED

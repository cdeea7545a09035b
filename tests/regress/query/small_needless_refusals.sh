#!/bin/bash
# Bug: B220
# State: mended
# CI: no
# B220 and B197. PostgreSQL answers each of these, and so did earlier releases.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
q "$OLTP" -c "CREATE COLLATION own FROM \"C\"; CREATE TYPE mood AS ENUM ('a', 'b'); CREATE FUNCTION is_big(int) RETURNS bool LANGUAGE sql RETURN \$1 > 0;
    CREATE TABLE a AS SELECT 1 AS g, 'v'::varchar(3) AS v, 'w' COLLATE own AS w" || exit 2
meanwhile() { printf '\n\\! psql -Xq %s -c "%s"\n ' "'$OLTP'" "$1"; }
gives() { local got; got=$(answer "$OLAP" "$2" | paste -sd' '); [ "$got" = "$1" ] || bad "expected $1, got $got"; }
gives "w w" "PREPARE p AS SELECT w FROM a; $(meanwhile "ALTER COLLATION own RENAME TO other") EXECUTE p;"
gives "n|x|y 1|a|c" "CREATE TEMP TABLE t (n int, x mood DEFAULT 'a', y mood DEFAULT 'b'); $(meanwhile "ALTER TYPE mood RENAME VALUE 'b' TO 'c'") INSERT INTO t (n) VALUES (1); TABLE t;"
export MUST_ANSWER=1
same "BEGIN; SAVEPOINT y; SET TRANSACTION READ ONLY; RELEASE y; CREATE TEMP TABLE t (n int); TABLE t;"
same "BEGIN READ ONLY; SAVEPOINT y; RELEASE y; CREATE TEMP TABLE t (n int);"
same "CREATE TEMP TABLE \"Up\" (n int); SELECT to_regclass('up');"
MUST_ANSWER='' same "CREATE TEMP TABLE up (n int); SELECT to_regclass('pg_temp.UP');"
for condition in "true AND g > 0" "is_big(g)"; do
    same "SET tidemark.fallback = off; CREATE TEMP TABLE t AS SELECT CASE WHEN $condition THEN v END AS x FROM a; INSERT INTO t VALUES ('longer'); TABLE t;"
done
# The row store's error differs from the engine's, so it shows that a turn was had beside the role's four cursors.
q "$OLTP" -c "CREATE TABLE bad (a numeric, b numeric); INSERT INTO bad VALUES (1, 'NaN'), (1e20, 1)" || exit 2
same "BEGIN; $(for n in 1 2 3 4; do echo "DECLARE c$n CURSOR FOR SELECT to_tsvector('a'), repeat('x', 1000), generate_series(1, 30000); MOVE c$n;"; done) SELECT a::int, b::int FROM bad;"
exit $FAILED

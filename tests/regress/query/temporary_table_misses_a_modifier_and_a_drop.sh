#!/bin/bash
# Bug: W155
# State: mended
# W155. A temporary table loses the modifier of a view's interval, and keeps a column whose type is dropped (P117).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
q "$OLTP" -c "CREATE VIEW spans AS SELECT interval '1' year AS y, interval '1.26' second(1) AS s, NULL::interval day AS d, '1 day 2:03'::text::interval day to hour AS h" || exit 2
MUST_ANSWER=1 same "SET tidemark.fallback = off; CREATE TEMP TABLE t AS TABLE spans; INSERT INTO t VALUES ('14 months', '2.58 s', '1 day 2:00', '2:59'); TABLE t;"
# MAKE COLUMN DROP: the column must be gone or the table refused, and it can be dropped.
dropped() { local got; q "$OLTP" -c "$1" || exit 2
    got=$(answer "$OLAP" "CREATE TEMP TABLE t (id int, gone $2); TABLE t;
        \\! psql -Xq '$OLTP' -c '$3 CASCADE'
        TABLE t; DROP TABLE t; TABLE t;" | paste -sd' ')
    [[ $got =~ ^"id|gone "(id|"ERROR:  0A000")" ERROR:  42P01"$ ]] || bad "after $3: $got"; }
dropped "CREATE TYPE mood AS ENUM ('a')" mood "DROP TYPE mood"
dropped "CREATE TYPE pair AS (a int)" pair "DROP TYPE pair"
dropped "CREATE TYPE pair AS (a int)" "pair[]" "DROP TYPE pair"
dropped "CREATE DOMAIN age AS int" age "DROP DOMAIN age"
dropped 'CREATE COLLATION own FROM "C"' "text COLLATE own" "DROP COLLATION own"
exit $FAILED

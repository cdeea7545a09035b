#!/bin/bash
# Bug: W128
# State: mended
# W111 rest. Promised: a temporary table holds the values that PostgreSQL would store (P117).
# A column whose scale PostgreSQL takes from its plan has none, so later values are not rounded. Only the first case is admitted.
# The second is the very form that W111's fix refuses, beside a column that needs the row store.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up
q "$OLTP" -c "CREATE TABLE sale AS SELECT 1 AS id, 100::numeric(10, 2) AS amount, 100::numeric(10, 2) AS list_price;
    CREATE FUNCTION strict_self(x numeric) RETURNS numeric LANGUAGE sql STRICT AS 'SELECT x';
    CREATE FUNCTION nvl(x numeric, y numeric) RETURNS numeric LANGUAGE sql AS 'SELECT coalesce(x, y)';
    CREATE FUNCTION any_nvl(x anyelement, y anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT coalesce(x, y)'" || exit 2
third() { $1 33.33 "CREATE TEMP TABLE t (v) AS SELECT $2 FROM sale" "UPDATE t SET v = v / 3" "SELECT v FROM t"; }
third control "coalesce(amount, list_price)"
third control "CASE WHEN true THEN amount ELSE 0 END"
third check "strict_self(amount)"
third check "CASE WHEN true THEN amount ELSE 0 END, to_tsvector('a')::text"
third check "nvl(amount, list_price)"
third check "any_nvl(amount, list_price)"
third check "CASE WHEN id > 0 OR 1 = 1 THEN amount ELSE 0 END"
exit $FAILED

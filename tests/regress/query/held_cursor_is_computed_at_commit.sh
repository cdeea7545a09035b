#!/bin/bash
# Bug: W177
# State: mended
# Promised: PostgreSQL's answer or a clear error (P34). It computes a held cursor as its transaction ends, and rolls back if that fails.
# Nor does it let an UPDATE pass a key from one row to another in every order. The rest must go on working.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
up --postgres "${TIDEMARK_POSTGRES:-15}"
q "$OLTP" -c "CREATE TYPE mood AS ENUM ('calm');
    CREATE TABLE t AS SELECT n, repeat('x', n % 40) AS words, n / 7.0 AS part, ARRAY[n] AS list, 'calm'::mood FROM generate_series(1, 100000) n;
    CREATE FUNCTION slow(n int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 10 / n; END'" || exit 2
control "SELECT count(*) FROM t;"
HELD="DECLARE c CURSOR WITH HOLD FOR"; KEYED="CREATE TEMP TABLE w (id int PRIMARY KEY, u text UNIQUE, v int); INSERT INTO w VALUES (1, 'a'), (2, 'b'), (3, NULL), (4, NULL);"
MUST_ANSWER=1 each <<SQL
$HELD SELECT 1 / (n - 99999) FROM t; FETCH c;
$HELD SELECT slow(n - 500) FROM t; FETCH c;
BEGIN; SET my.own = 1; $HELD SELECT 1 / (n - 99999) FROM t; COMMIT; SELECT current_setting('my.own', true) = '1' IS TRUE AS kept; FETCH c;
BEGIN; $HELD SELECT 1 / (n - 99999) FROM t; COMMIT AND CHAIN; SAVEPOINT outside;
BEGIN; $HELD SELECT 1 / (n - 99999) FROM t; CLOSE c; COMMIT; SELECT 1;
BEGIN; $HELD SELECT 1 / (n - 99999) FROM t; ROLLBACK; FETCH c;
BEGIN; $HELD TABLE t ORDER BY n; FETCH 2 c; COMMIT; FETCH 2 c; MOVE 90000 c; BEGIN; FETCH c; ROLLBACK; FETCH ALL c; FETCH c;
BEGIN; $HELD SELECT slow(n) FROM t ORDER BY n; FETCH 2 c; COMMIT; FETCH 2 c; MOVE 99990 c; FETCH ALL c;
$HELD SELECT FROM t; MOVE 99998 c; FETCH ALL c;
$HELD TABLE t LIMIT 0; FETCH ALL c;
$HELD SELECT relname FROM pg_class WHERE relname = 't'; FETCH ALL c;
BEGIN; CREATE TEMP TABLE w ON COMMIT DROP AS SELECT 1 AS a; $HELD TABLE w; COMMIT; FETCH c;
$KEYED UPDATE w SET id = id + 10, u = u || u; UPDATE w SET v = id, id = id; UPDATE w SET id = 1 WHERE v = 12; UPDATE w SET id = 7; TABLE w ORDER BY id;
SQL
each <<SQL
$KEYED UPDATE w SET id = id + 1; TABLE w ORDER BY id;
$KEYED UPDATE w SET u = CASE u WHEN 'a' THEN 'b' ELSE 'a' END WHERE id < 3; TABLE w ORDER BY id;
$KEYED UPDATE w SET id = 5 - id + 0 * slow(id); TABLE w ORDER BY id;
SQL
# The form in which a driver wants the rows is not known at the commit.
fetched() { "$PY" - "$1" <<'PYTHON'
import sys, psycopg
with psycopg.connect(sys.argv[1], autocommit=True) as connection:
    for column in ["part", "slow(n)"]:
        for binary in [False, True]:
            connection.execute(f"DECLARE c CURSOR WITH HOLD FOR SELECT n, {column} FROM t ORDER BY n LIMIT 5")
            print([connection.execute("FETCH 3 c", binary=binary).fetchall() for _ in range(2)])
            connection.execute("CLOSE c")
    with connection.cursor("named", withhold=True) as cursor:
        print(sum(n for n, in cursor.execute("SELECT n FROM t WHERE n < %s", [1000])))
    try:
        connection.execute("DECLARE c CURSOR WITH HOLD FOR SELECT 1 / (n - %s) FROM t", [99999])
    except psycopg.Error as error:
        print(error.sqlstate, connection.info.transaction_status)
PYTHON
}
right=$(fetched "$OLTP") || exit 2
got=$(fetched "$OLAP" 2>&1); [ "$got" = "$right" ] || bad "a driver: expected $right, got $got"
exit $FAILED

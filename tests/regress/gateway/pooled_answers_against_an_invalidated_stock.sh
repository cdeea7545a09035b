#!/bin/bash
# Bug: W34
# State: mended
export TIDEMARK_POSTGRES=15 # The stock server is of that version.
. "$(dirname "$0")/../lib.sh"
# W34 and W55. Each conversation is held on stock PostgreSQL, on stock while another database overflows the queue of invalidations before the last step,
# and through the pool. Right: the pooled session's last answer is one of stock's two. OWN=32 is the control.
up --own-backends "${OWN:-0}" --pool-size 1 --query-nodes 0 --set autovacuum=off
PGBIN=/usr/lib/postgresql/15/bin; STOCK=$((${PORT:-7400} + 99)); mkdir -m 700 "$DIR/stock"; chown postgres "$DIR/stock"
as_owner() { (cd /; runuser -u postgres -- "$@"); }
trap 'as_owner $PGBIN/pg_ctl -D "$DIR/stock" -m immediate stop >/dev/null 2>&1; tm down --now >/dev/null 2>&1; rm -rf "$DIR"' EXIT
as_owner $PGBIN/initdb -N -D "$DIR/stock" -U postgres -A trust -E UTF8 >/dev/null || exit 2
as_owner $PGBIN/pg_ctl -D "$DIR/stock" -l "$DIR/stock/log" -o "-p $STOCK -k '' -h 127.0.0.1 -c autovacuum=off -c fsync=off" -w start >/dev/null || exit 2
OLTP=$OLTP STOCK=postgresql://postgres@127.0.0.1:$STOCK/postgres timeout 170 "$PY" - <<'PY'
import os, signal, sys, psycopg
SCHEMA = """DROP SCHEMA IF EXISTS public, early, app, renamed CASCADE; CREATE SCHEMA public; CREATE SCHEMA early; CREATE SCHEMA app; CREATE TABLE t AS SELECT 1 AS n;
  CREATE FUNCTION which(numeric) RETURNS text LANGUAGE sql AS $$SELECT 'old'$$; CREATE TYPE mood AS ENUM ('sad', 'glad');
  CREATE FUNCTION fixed() RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN current_setting('work_mem'); END$$;
  CREATE FUNCTION counted() RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT count(*) FROM public.t); END$$;
  CREATE DOMAIN short AS text CHECK (length(VALUE) <= length((1 / 3.0)::float8::text));
  CREATE FUNCTION calls() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN which(1); END$$;
  CREATE FUNCTION field() RETURNS text LANGUAGE plpgsql AS $$DECLARE r record; BEGIN SELECT * INTO r FROM t; RETURN r.n + 1; END$$;
  CREATE FUNCTION argument(r t) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN r.n + 1; END$$;
  CREATE FUNCTION variable() RETURNS text LANGUAGE plpgsql AS $$DECLARE x float8 := 19.49; BEGIN RETURN x; END$$"""
CLOSER = ["CREATE FUNCTION which(int) RETURNS text LANGUAGE sql AS $$SELECT 'new'$$"]
PREPARED = lambda sql, change, values="": [f"PREPARE p AS {sql}", *[f"EXECUTE p{values}"] * 7, change, f"EXECUTE p{values}"]
CASES = {  # A step in a list is another connection's.
 "a closer function": PREPARED("SELECT which(n) FROM t", CLOSER),
 "a closer function of another type": PREPARED("SELECT which(n) FROM t", ["CREATE FUNCTION which(int) RETURNS int RETURN 7"]),
 "a closer function, in PL/pgSQL": ["SELECT calls()", CLOSER, "SELECT calls()"],
 "a table earlier in the path": ["SET search_path = early, public", *PREPARED("SELECT n FROM t", ["CREATE TABLE early.t AS SELECT 2 AS n"])],
 "a renamed enum value": PREPARED("SELECT 'sad'::mood", ["ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'"]),
 "a constant in a generic plan": PREPARED("SELECT (1 / 3.0)::float8::text FROM t WHERE n = $1", "SET extra_float_digits = -5", "(1)"),
 "an IMMUTABLE function that reads a setting": PREPARED("SELECT fixed()", "SET work_mem = '5MB'"),
 "an IMMUTABLE function that reads a table": PREPARED("SELECT counted()", ["INSERT INTO t VALUES (2)"]),
 "a domain's check": ["SELECT '123456789012345'::short", "SET extra_float_digits = -5", "SELECT '123456789012345'::short"],
 "an index's expression": [["CREATE TABLE u (n int); CREATE UNIQUE INDEX ON u ((n || fixed()))"], "INSERT INTO u VALUES (1)", "SET work_mem = '5MB'", "INSERT INTO u VALUES (1) RETURNING n"],
 "a record's field of a new type": ["SELECT field()", ["ALTER TABLE t ALTER n TYPE numeric"], "SELECT field()"],
 "an argument's field of a new type": ["SELECT argument(t) FROM t", ["ALTER TABLE t ALTER n TYPE numeric"], "SELECT argument(t) FROM t"],
 "a variable whose built-in type is hidden later": [["CREATE DOMAIN early.float8 AS int"], "SELECT variable()", "SET search_path = early, pg_catalog, public", "SELECT variable()"],
}
def run(url, steps, overflow=False):
    connect = lambda **more: psycopg.connect(url, autocommit=True, prepare_threshold=None, **more)
    with connect() as c: c.execute(SCHEMA)
    session, watcher, *others = [connect() for _ in range(8)]
    for i, step in enumerate(steps):
        for sql in "BEGIN; SET LOCAL work_mem = 99", "COMMIT":
            for c in others: c.execute(sql)
        if overflow and i == len(steps) - 1:
            os.kill(session.info.backend_pid, signal.SIGSTOP)  # Or it may read the queue as fast as that fills.
            with connect(dbname="template1") as c: c.execute("DO $$BEGIN FOR i IN 1..300 LOOP CREATE TEMP TABLE x (a int PRIMARY KEY, b text); DROP TABLE x; END LOOP; END$$")
            os.kill(session.info.backend_pid, signal.SIGCONT)
        who, sql = (session, step) if type(step) is str else (watcher, step[0])
        try: cursor = who.execute(sql); answer = cursor.description and cursor.fetchone()[0]
        except psycopg.Error as e: answer = e.sqlstate + (" " + e.diag.context if e.sqlstate == "P0001" else "")
    for c in session, watcher, *others: c.close()
    return answer
wrong = 0
for name, steps in CASES.items():
    quiet, invalidated, pooled = run(os.environ["STOCK"], steps), run(os.environ["STOCK"], steps, True), run(os.environ["OLTP"], steps)
    print(f"{'NEITHER ' * (pooled not in (quiet, invalidated))}{name}: stock {quiet!r}, invalidated {invalidated!r}, pooled {pooled!r}"); wrong += pooled not in (quiet, invalidated)
sys.exit(3 if wrong else 0)
PY
case $? in 0) ;; 3) bad "a pooled session got an answer that stock PostgreSQL gives in neither case";; *) exit 2;; esac
exit $FAILED

#!/bin/bash
# Bug: W395 W396 W397
# State: mended
# Cases: VERSION=15, VERSION=18
# PostgreSQL keeps a prepared 'now' until something has the statement analysed anew. Analysts get that answer or 0A000 (P34), and the answer
# while nothing has happened. Likewise for a function's literal of an extension's type, and for a list of schemas beside a temporary table.
. "$(dirname "$0")/../lib.sh"
up --postgres "${VERSION:-15}" --set autovacuum_naptime=1
cc -shared -fPIC -idirafter "$(dirname "$0")/../../../crates/pg/installed/include" -I"$(q "$OLTP" -c "SELECT setting FROM pg_config WHERE name = 'INCLUDEDIR-SERVER'")" -o "$DIR/moment.so" -x c - <<'C' || exit 2
#include "postgres.h"
#include "fmgr.h"
#include "utils/fmgrprotos.h"
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(moment_in);
Datum moment_in(PG_FUNCTION_ARGS)
{
    Datum *it = palloc0(2 * sizeof(Datum));

    *it = DirectFunctionCall3(timestamptz_in, PG_GETARG_DATUM(0), 0, Int32GetDatum(-1));
    PG_RETURN_POINTER(it);
}
PG_FUNCTION_INFO_V1(moment_out);
Datum moment_out(PG_FUNCTION_ARGS) { return DirectFunctionCall1(int8out, *(Datum *) PG_GETARG_POINTER(0)); }
C
chmod a+rx "$DIR" "$DIR/moment.so"
"$PY" - "$OLTP" "$OLAP" "$DIR/moment.so" <<'PYTHON'
import asyncio, sys, time, asyncpg, psycopg
OLTP, OLAP, LIBRARY = sys.argv[1:]
admin, wrong = psycopg.connect(OLTP, autocommit=True), []
def ask(to, sql):
    try: it = to.execute(sql); return it.fetchall() if it.description else None
    except psycopg.Error as error: return error.sqlstate
def autovacuum():
    admin.execute("SELECT pg_stat_force_next_flush()"); admin.execute("INSERT INTO eager SELECT generate_series(1, 2000)")
    while admin.execute("SELECT last_autovacuum IS NULL FROM pg_stat_user_tables WHERE relname = 'eager'").fetchone()[0]: time.sleep(0.1)
# A step with `>` is another session's, and one with `!` may be refused. Each session has a `now()` of its own.
def compare(steps):
    with psycopg.connect(OLTP, autocommit=True, prepare_threshold=None) as rows, psycopg.connect(OLAP, autocommit=True, prepare_threshold=None) as columns:
        for at, step in enumerate(steps):
            if callable(step): step(); continue
            if step[0] == ">": admin.execute(step[1:]); continue
            right, got = (ask(it, step.lstrip("!")) for it in (rows, columns))
            if isinstance(right, str): print(steps[:at + 1], right); sys.exit(2)
            if got != right and (step[0], got) != ("!", "0A000"): wrong.append(f"{steps[:at + 1]}: PostgreSQL {right}, analysts {got}"); break
def prepare(table, rest=""): return f"PREPARE p AS SELECT count(*), 'now'::timestamptz = now() FROM {table}{rest}"
admin.execute("CREATE TABLE eager (n int) WITH (autovacuum_analyze_threshold = 1000000)")
compare([prepare("eager"), autovacuum, "!EXECUTE p"])
# Any vacuum may have a statement refused, so what must be answered runs without.
admin.execute("DROP TABLE eager"); admin.execute("ALTER SYSTEM SET autovacuum = off"); admin.execute("SELECT pg_reload_conf()")
while admin.execute("SELECT count(*) FROM pg_stat_activity WHERE backend_type LIKE 'autovacuum%'").fetchone()[0]: time.sleep(0.1)
NEW = ">DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT 'aa' AS words"
for rest in ["", " WHERE words ~ '(a)\\1'"]:
    compare([NEW, prepare("t", rest), "EXECUTE p", ">INSERT INTO t VALUES ('aa')", "EXECUTE p", "BEGIN", "EXECUTE p", "COMMIT", "EXECUTE p"])
    for change in [[">ANALYZE t"], [">VACUUM t"], [">CREATE SCHEMA s; DROP SCHEMA s"], [">BEGIN; ANALYZE t; ROLLBACK"], [">BEGIN; CREATE INDEX ON t (words); ROLLBACK"],
            ["BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1", ">ANALYZE t"]]:
        for runs in [[], ["EXECUTE p"]]:
            compare([NEW, prepare("t", rest), *runs, *change, "!EXECUTE p"])
    compare([NEW, prepare("t", rest), ">BEGIN; ANALYZE t", "!EXECUTE p", ">COMMIT", "!EXECUTE p"]); admin.execute("ROLLBACK")
async def with_asyncpg(sql):
    client = await asyncpg.connect(OLAP)
    for _ in range(8):
        async with client.transaction(): assert await client.fetchval(sql) == 1
COUNT = "SELECT count(*) FROM t WHERE timestamptz '2020-01-01' < 'now'"
try: asyncio.run(with_asyncpg(COUNT))
except asyncpg.PostgresError as error: wrong.append(f"asyncpg: {error}")
with psycopg.connect(OLAP, autocommit=True) as columns:
    if (got := [ask(columns, COUNT) for _ in range(8)]) != [[(1,)]] * 8: wrong.append(f"psycopg: {got}")
compare(["CREATE TEMP TABLE own AS SELECT 1", prepare("own"), "EXECUTE p", "ANALYZE own", "!EXECUTE p"])

admin.execute(f"""CREATE FUNCTION moment_in(cstring) RETURNS moment IMMUTABLE STRICT LANGUAGE c AS '{LIBRARY}';
    CREATE FUNCTION moment_out(moment) RETURNS cstring IMMUTABLE STRICT LANGUAGE c AS '{LIBRARY}';
    CREATE TYPE moment (input = moment_in, output = moment_out, internallength = 16, alignment = double)""")
for name, literal, may in [("local", "2024-01-01", "!"), ("fixed", "2024-01-01 00:00+00", "")]:
    admin.execute(f"CREATE FUNCTION {name}_kept() RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN '{literal}'::moment; END$$")
    admin.execute(f"CREATE FUNCTION {name}_inlined() RETURNS moment STABLE LANGUAGE sql AS $$SELECT '{literal}'::moment$$")
    compare([f"SELECT {name}_kept()", "SET timezone = 'Asia/Tokyo'", f"{may}SELECT {name}_kept()"])
    compare([f"PREPARE p AS SELECT {name}_inlined()::text", "EXECUTE p", "SET timezone = 'Asia/Tokyo'", f"{may}EXECUTE p"])

for sql in ["!SELECT count(*) > 0 FROM pg_namespace WHERE nspname LIKE 'pg_temp%'", "!SELECT count(*) FROM pg_namespace WHERE nspname = ANY (current_schemas(true))",
        "!SELECT count(*) > 0 FROM information_schema.schemata WHERE schema_name LIKE 'pg_temp%'", "SELECT nspname FROM pg_namespace WHERE nspname !~ '^pg_' ORDER BY 1",
        "SELECT nspname FROM pg_namespace WHERE nspname = ANY (current_schemas(false))"]:
    compare(["CREATE TEMP TABLE own (n int)", sql])
for it in wrong: print("BAD:", it)
sys.exit(10 if wrong else 0)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED

#!/bin/bash
# Bug: W201 W203 W267 W268
# State: mended
# Cases: VERSION=15, VERSION=18
# PostgreSQL keeps a literal's value with a prepared statement or a function. Whatever setting it goes by, or the clock, analysts get that
# answer or 0A000 (P34). A step that begins with `!` may be refused, and all others must be answered. Each session runs in the engine and in the row store.
# A locale that only LOCPATH leads to must be open to the row store too.
. "$(dirname "$0")/../lib.sh"
mkdir "$DIR/locale"; cp -r /usr/lib/locale/C.utf8 "$DIR/locale"; localedef -i ja_JP -f UTF-8 "$DIR/locale/ja_JP.utf8" && chmod -R a+rX "$DIR/locale" || exit 2
LOCPATH=$DIR/locale up --postgres "${VERSION:-15}"
"$PY" - "$OLTP" "$OLAP" <<'PYTHON'
import asyncio, os, re, sys, time, asyncpg, psycopg
OLTP, OLAP = sys.argv[1:]
admin = psycopg.connect(OLTP, autocommit=True)
admin.execute("CREATE TABLE one WITH (autovacuum_enabled = off) AS SELECT 'aa' AS words")
def make(name: str, value: str) -> None:
    for kind, language, body in [("inlined", "sql", f"SELECT {value}"), ("called", "sql", f"SELECT {value} FROM one"), ("plpgsql", "plpgsql", f"BEGIN RETURN {value}; END"),
            ("catching", "plpgsql", f"BEGIN RETURN {value}; EXCEPTION WHEN OTHERS THEN RETURN NULL; END"), ("nesting", "plpgsql", f"BEGIN RETURN inlined_{name}(); END"),
            ("dynamic", "plpgsql", f"DECLARE it text; BEGIN EXECUTE $q$SELECT {value}$q$ INTO it; RETURN it; END")]:
        admin.execute(f"CREATE FUNCTION {kind}_{name}() RETURNS text STABLE LANGUAGE {language} AS $${body}$$")
TOKYO = "SET timezone = 'Asia/Tokyo'"
# A value, and what changes its meaning. The clock moves by itself. Each session has a `now()` of its own, so it is only compared with that.
VARYING = {"zone": ("extract(epoch FROM '2024-01-01'::timestamptz)::text", TOKYO), "order": ("extract(doy FROM '01/02/2024'::date)::text", "SET datestyle = dmy"),
    "sign": ("extract(epoch FROM '-1 2:00'::interval)::text", "SET intervalstyle = sql_standard"), "array": ("extract(epoch FROM ('{2024-01-01}'::timestamptz[])[1])::text", TOKYO),
    "offset": ("extract(timezone FROM '10:00'::timetz)::text", TOKYO), "clock": ("('now'::timestamptz = now())::text", "SELECT 1"),
    "money": ("('1.50'::money / 1::money)::text", "SET lc_monetary = 'ja_JP.utf8'")}
FIXED = {"fixed": ("extract(epoch FROM '2024-01-01 00:00+00'::timestamptz + interval '1' hour + interval '1' minute)::text", TOKYO),
    "iso": ("extract(doy FROM 'Feb 1 2024'::date)::text", "SET datestyle = dmy"), "call": ("(now() = current_timestamp)::text", TOKYO)}
sessions = []
for name, (value, change) in (VARYING | FIXED).items():
    make(name, value)
    may = "!" * (name in VARYING)
    for rows in ["", " FROM one", " FROM one WHERE words ~ '(a)\\1'"]:
        for it in [value, f"inlined_{name}()", f"called_{name}()"]:
            sessions.append([f"PREPARE p AS SELECT {it}{rows}", "EXECUTE p", change, may + "EXECUTE p", "CREATE SCHEMA", may + "EXECUTE p", "RESET ALL", may + "EXECUTE p"])
    for kind in ["inlined", "called", "plpgsql", "catching", "nesting", "dynamic"]:
        call, is_kept = f"SELECT {kind}_{name}()", kind not in ["inlined", "dynamic"]
        sessions.append([call, change, may * is_kept + call, "DISCARD ALL", change, call])
    # After what surely has it analysed, a statement is answered again.
    sessions.append([f"PREPARE p AS SELECT {value}, inlined_{name}() FROM one", "EXECUTE p", change, "SET search_path = public, pg_catalog", "EXECUTE p"])
for value, change in [("(0.1::float8 + 0.2)::text", "SET extra_float_digits = 0"), ("'ab'::bytea::text", "SET bytea_output = escape"),
        ("(SELECT it::varchar FROM (SELECT 1 / 3::float4 AS it) made)", "SET extra_float_digits = -3")]:
    for rows in ["", " FROM one", " FROM one WHERE words ~ '(a)\\1'"]:
        sessions.append([f"PREPARE p AS SELECT {value}{rows}", "EXECUTE p", change, "!EXECUTE p", "RESET ALL", "!EXECUTE p"])
        sessions.append([f"PREPARE p AS SELECT {value}{rows}", change, "EXECUTE p", "EXECUTE p"])
    sessions.append(["PREPARE p AS SELECT 0.1::float8 + 0.2, words::bytea FROM one", "EXECUTE p", change, "EXECUTE p"])
def ask(to: psycopg.Connection, sql: str, *values: object) -> object:
    try: it = to.execute(sql, values or None); return it.fetchall() if it.description else None
    except psycopg.Error as error: return error.sqlstate
wrong = []
for steps in sessions:
    with psycopg.connect(OLTP, autocommit=True, prepare_threshold=None) as rows, psycopg.connect(OLAP, autocommit=True, prepare_threshold=None) as columns:
        for at, step in enumerate(steps):
            if step == "CREATE SCHEMA": admin.execute("CREATE SCHEMA other; DROP SCHEMA other"); continue
            right, got = (ask(it, step.lstrip("!")) for it in (rows, columns))
            if isinstance(right, str): print(steps[:at + 1], right); sys.exit(2)
            if got != right and (step[0], got) != ("!", "0A000"): wrong.append(f"{steps[:at + 1]}: PostgreSQL {right}, analysts {got}"); break

# What drivers send goes on working: psycopg prepares from the sixth run on, and asyncpg at once, and again when it is told to.
# Any vacuum may have 'now' refused, which is the open B293. drivers_now_is_refused_beside_autovacuum.sh leaves it on.
if not os.environ.get("AUTOVACUUM"):
    admin.execute("ALTER SYSTEM SET autovacuum = off"); admin.execute("SELECT pg_reload_conf()")
    while admin.execute("SELECT count(*) FROM pg_stat_activity WHERE backend_type LIKE 'autovacuum%'").fetchone()[0]: time.sleep(0.1)
async def with_asyncpg(url: str, sql: str) -> list[object]:
    client, answers = await asyncpg.connect(url), []
    for zone in ["UTC", "UTC", "Asia/Tokyo"]:
        await client.execute(f"SET timezone = '{zone}'; SET search_path = public")
        try: answers.append(await client.fetchval(sql))
        except asyncpg.PostgresError as error: answers.append(error.sqlstate)
    await client.close()
    return answers
for rows in ["", " AND words ~ '(a)\\1'"]:
    for since in ["'now'", "'yesterday'", "'2024-01-01'"]:
        if (got := asyncio.run(with_asyncpg(OLAP, f"SELECT count(*) FROM one WHERE now() >= {since}{rows}"))) != [1] * 3: wrong.append(f"asyncpg, {since}{rows}: {got}")
    with psycopg.connect(OLAP, autocommit=True) as columns:
        sql = f"SELECT count(*) FROM one WHERE now() - interval '1 day' > %s::timestamptz AND current_date > '2024-01-01' AND words <> 'snow today'{rows}"
        if (got := [ask(columns, sql, "2024-01-01") for _ in range(8)]) != [[(1,)]] * 8: wrong.append(f"psycopg{rows}: {got}")
for it in wrong: print("BAD:", it)
if os.environ.get("AUTOVACUUM") and not all(re.fullmatch(r"asyncpg, '(now|yesterday)'.*: \[((1|'0A000')(, )?){3}\]", it) for it in wrong): sys.exit("that is not B293")
sys.exit(10 if wrong else 0)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED

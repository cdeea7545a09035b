#!/bin/bash
# Bug: W115
# State: mended
# Promised: the warehouse `DATABASE@now` gives any engine all tables at one position, no earlier than its connecting.
# Each transaction writes two tables, and nobody asks for a checkpoint before a client connects. Cuts and a restart of the query node come
# between its two tables. DuckDB's clock is right, and then ahead. ENGINE=spark adds Spark. Needs cc.
. "$(dirname "$0")/../lib.sh"
[ "${ENGINE:=}" != spark ] || PY=$HERE/python-spark
cc -shared -fPIC -o "$DIR/clock.so" -x c - <<'END' || exit 2
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += atoi(getenv("SKEW"));
    return result;
}
END
up
q "$OLTP" -c "CREATE TABLE debit (amount int); CREATE TABLE credit (amount int) PARTITION BY LIST (amount); CREATE TABLE part PARTITION OF credit DEFAULT" \
    -c 'CREATE DATABASE "odd@now"' && q "${OLTP%/*}/odd@now" -c "CREATE TABLE own (n int)" && tm status --json >"$DIR/status.json" || exit 2
for skew in 0 120; do
    SKEW=$skew LD_PRELOAD=$DIR/clock.so PYTHONPATH=$HERE/lib "$PY" - "$DIR" "$BIN" "$ENGINE" <<'PYTHON'
import json, os, subprocess, sys, duckdb, psycopg
from engines import Engines
from pyiceberg.catalog.rest import RestCatalog
folder, program, engine = sys.argv[1:]
del os.environ["LD_PRELOAD"]
is_first, status = os.environ["SKEW"] == "0", json.load(open(f"{folder}/status.json"))
postgres = psycopg.connect(status["oltp_url"], autocommit=True)
def tidemark(*words: str) -> None: subprocess.run([program, *words, "--dir", f"{folder}/c"], check=True, capture_output=True)
def book() -> int:
    postgres.execute("INSERT INTO debit VALUES (1); INSERT INTO credit VALUES (1)")
    return postgres.execute("SELECT count(*) FROM debit").fetchone()[0]
def expect(what: str, got: object, right: object) -> None:
    if got != right: print(f"BAD: {what}: {got}, and not {right}"); sys.exit(10)
rows = book()
try: it = Engines(f"{folder}/status.json", "postgres@now")
except duckdb.Error as error: expect("attaching", error, "no error")
engines = {"DuckDB": lambda table: it.duck.execute(f"SELECT count(*) FROM {table}").fetchone()[0],
           "pyiceberg": lambda table: it.catalog.load_table(f"public.{table}").scan().to_arrow().num_rows}
if engine == "spark" and is_first:
    from spark import spark
    ask = spark(folder, status, "postgres@now")
    engines["Spark"] = lambda table: ask(f"SELECT count(*) FROM {table}")[0][0]
for name, count in engines.items(): expect(f"{name}'s debits", count("debit"), rows)
book(); postgres.execute("DROP TABLE IF EXISTS later; CREATE TABLE later (n int)"); tidemark("checkpoint")
if is_first:
    tidemark("node", "stop", "query-1"); tidemark("node", "start", "query-1")
    expect("the tables", sorted(it.catalog.list_tables("public")), [("public", name) for name in ["credit", "debit", "part"]])
    odd = RestCatalog("odd", uri=status["catalog_url"], token=status["catalog_token"], warehouse="odd@now")
    expect("the tables of the database odd@now", odd.list_tables("public"), [("public", "own")])
for name, count in engines.items(): expect(f"{name}'s credits and debits", (count("credit"), count("debit")), (rows, rows))
expect("the positions", len({it.catalog.load_table(f"public.{table}").current_snapshot().summary["tidemark.lsn"] for table in ["debit", "credit", "part"]}), 1)
try: past = str(it.duck.execute("SELECT count(*) FROM debit AT (TIMESTAMP => TIMESTAMP '2001-01-01')").fetchall())
except duckdb.Error as error: past = str(error)
expect(f"whether {past} is an error", "no-time-travel-here" in past, True)
PYTHON
    case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
done
exit $FAILED

#!/bin/bash
# State: mended
# Promised: DuckDB, and any engine in the warehouse `DATABASE@now`, has every commit from before it began, and a warm query node needs no store for that.
# Each transaction moves an amount between two tables while the store is stalled. DuckDB's clock is right, and then 15 s behind. ENGINE=spark adds Spark. Needs cc.
export BACK=15
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/clock_goes_back.inc"
[ "${ENGINE:=}" != spark ] || PY=$HERE/python-spark
up
q "$OLTP" -c "CREATE TABLE debit AS SELECT n AS id, 0 AS amount FROM generate_series(1, 1000) n; CREATE TABLE credit AS SELECT 0 AS amount" &&
    tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
LD_PRELOAD=$DIR/clock.so PYTHONPATH=$HERE/lib "$PY" - "$DIR" "$BIN" "$ENGINE" <<'PYTHON'
import os, pathlib, subprocess, sys, time, duckdb
from engines import Engines
from pyiceberg.catalog.rest import RestCatalog
folder, program, engine = sys.argv[1:]
del os.environ["LD_PRELOAD"]
it = Engines(f"{folder}/status.json")
SUMS = "SELECT (SELECT sum(amount) FROM debit), (SELECT sum(amount) FROM credit)"
def book() -> None: it.postgres.execute("UPDATE debit SET amount = amount + 1 WHERE id = 1 + (SELECT sum(amount) FROM credit); INSERT INTO credit VALUES (1)")
def expect(who: str, got: object) -> None:
    if got != (right := it.postgres.execute(SUMS).fetchone()): print(f"BAD: {who} has {got}, and not {right}"); sys.exit(10)
def by_pyiceberg() -> tuple[int, ...]:
    catalog = RestCatalog("lake", uri=it.status["catalog_url"], token=it.status["catalog_token"], warehouse="postgres@now")
    return tuple(sum(catalog.load_table(f"public.{table}").scan().to_arrow()["amount"].to_pylist()) for table in ["debit", "credit"])
book()
expect("DuckDB", it.duck.execute(SUMS).fetchone())
expect("pyiceberg", by_pyiceberg())
subprocess.run([program, "store-faults", "--stall", "--dir", f"{folder}/c"], check=True, capture_output=True)
for _ in range(10): book(); expect("DuckDB", it.duck.execute(SUMS).fetchone())
for _ in range(3): book(); expect("pyiceberg", by_pyiceberg())
if engine == "spark":
    from spark import spark
    book(); expect("Spark", spark(folder, it.status, "postgres@now")(SUMS)[0])
subprocess.run([program, "store-faults", "--clear", "--dir", f"{folder}/c"], check=True, capture_output=True)

# DuckDB asks for the past as it does for its transaction's start, and must not get later rows.
before = time.time()
book()
for warehouse in [it, Engines(f"{folder}/status.json", "postgres@now")]:
    try: print("BAD: the past has", warehouse.duck.execute(f"SELECT count(*) FROM credit AT (TIMESTAMP => make_timestamp({int(before * 1e6)}))").fetchall()); sys.exit(10)
    except duckdb.Error: pass

pathlib.Path(folder, "back").touch()
behind = Engines(f"{folder}/status.json").duck
for _ in range(5): book(); expect("a DuckDB that is behind", behind.execute(SUMS).fetchone())
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED

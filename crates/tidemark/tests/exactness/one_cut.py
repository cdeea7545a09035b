"""Has cuts come between two reads that must agree.

Usage: one_cut.py TIDEMARK DIR
"""

import subprocess
import time
from pathlib import Path

import duckdb
import psycopg
from outside import DIR, STATUS, STORE, TIDEMARK, open_duckdb

postgres = psycopg.connect(STATUS["oltp_url"], autocommit=True)
BOOK = "INSERT INTO debit VALUES (1); INSERT INTO credit VALUES (1)"
CHECKPOINT = [TIDEMARK, "checkpoint", "--dir", DIR]


def publish(change):
    postgres.execute(change)
    subprocess.run(CHECKPOINT, check=True)


def total(table):
    return duck.execute(f"SELECT sum(amount) FROM lake.public.{table}").fetchone()[0]


def hold(step):
    for node in Path(DIR).glob("nodes/pageserver-*"):
        (node / "hold-transcoder").write_text(step)


publish("CREATE TABLE debit AS SELECT 1 AS amount; CREATE TABLE credit AS TABLE debit; CREATE TABLE idle AS TABLE debit")
duck = open_duckdb("postgres")

# The cut begins before DuckDB's transaction, and is published within it.
files = set(Path(STORE["dir"]).glob("lake/tables/*/*/data/*.parquet"))
hold("uploaded")
postgres.execute(BOOK)
checkpoint = subprocess.Popen(CHECKPOINT)
while set(Path(STORE["dir"]).glob("lake/tables/*/*/data/*.parquet")) <= files:
    assert checkpoint.poll() is None
    time.sleep(0.05)
duck.execute("BEGIN")
assert total("debit") == 2
hold("nothing")
assert checkpoint.wait() == 0
assert total("credit") == 2
duck.execute("COMMIT")
assert total("debit") == total("credit") == 2

duck.execute("BEGIN")
assert total("debit") == 2
for _ in range(3):
    publish(BOOK)
assert (total("credit"), total("idle")) == (2, 1)
duck.execute("COMMIT")

# Neither change writes a row.
for change in [
    "ALTER TABLE credit RENAME TO spare; ALTER TABLE idle RENAME TO credit",
    "ALTER TABLE credit DROP amount, ADD amount integer",
]:
    duck.execute("BEGIN")
    assert total("debit") == 5
    publish(change)
    try:
        answer = total("credit")
    except duckdb.Error as error:
        answer = error
    assert "begin-again" in str(answer), (change, answer)
    duck.execute("ROLLBACK")

#!/bin/bash
# Bug: B756 W711 W712 B775
# State: mended
# Cases: VERSION=1.4.4, VERSION=1.5.0, VERSION=1.5.3, VERSION=1.5.4, VERSION=1.5.5, VERSION=2.0.0
# Promised (docs/iceberg.md): a release of DuckDB that the catalog steers reads the last commit and never half a transaction, gets an error for time travel,
# and cannot read a column by the name that it has given up. Any other gets true metadata, or a refusal that says what to do. 1.5.0 stands for those.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/releases.sh"; engine_of duckdb "${VERSION:=2.0.0}"
[ "$(versions_of duckdb | sed 's/^/VERSION=/' | paste -sd,)" = "$(sed -n 's/^# Cases://p' "$0" | tr -d ' ')" ] || { echo "the cases are not those of engine-versions"; exit 2; }
up; role
q "$OLTP" <<'SQL' && tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
CREATE TABLE debit AS SELECT 1 AS amount; CREATE TABLE credit AS TABLE debit; CREATE TABLE past AS SELECT generate_series(1, 100) n;
CREATE TYPE state AS ENUM ('paid', 'shipped'); CREATE TABLE ticket AS SELECT 'paid' AS status;
CREATE TABLE booking (id int, status state); INSERT INTO booking VALUES (1, 'paid'), (2, NULL), (3, NULL);
CREATE TABLE price AS SELECT 5::numeric AS amount, current_date AS ends;
CREATE TABLE parent (k int) PARTITION BY LIST (k); CREATE TABLE even PARTITION OF parent FOR VALUES IN (0); CREATE TABLE odd PARTITION OF parent FOR VALUES IN (1);
INSERT INTO parent SELECT n % 2 FROM generate_series(1, 10) n;
GRANT SELECT ON ALL TABLES IN SCHEMA public TO u
SQL
PYTHONPATH=$ENGINE:$HERE/lib "$PY" -W ignore - "$DIR" "$BIN" "$VERSION" <<'PYTHON'
import re, subprocess, sys, threading, duckdb, psycopg
from engines import RENAMED, Engines
folder, program, version = sys.argv[1:]
assert duckdb.__version__ == version
is_tested, is_steered = version != "1.5.0", version not in ("1.4.4", "1.5.0")
it = Engines(f"{folder}/status.json", "postgres@now")
LOGINS = {"token": f"TOKEN '{it.status['catalog_token']}'", "role": "CLIENT_ID 'u', CLIENT_SECRET 'p'"}
BOOK = "INSERT INTO debit VALUES (1); INSERT INTO credit VALUES (1)"
def ask(sql: str) -> object:
    try: return it.duck.execute(sql).fetchall()
    except duckdb.Error as error: return str(error)
def expect(what: str, answer: object, right: object) -> None:
    """A text is a pattern for an error."""
    is_right = isinstance(answer, str) and re.search(right, answer) if isinstance(right, str) else answer == right
    it.wrong += not is_right
    print(f"{what}: as expected" if is_right else f"BAD: {what}: {answer}, and not {right}")
def attach(warehouse: str, who: str) -> None:
    print(f"In {warehouse}, with the {who}")
    it.duck.execute("USE memory.main"); it.duck.execute("DETACH DATABASE IF EXISTS lake")
    it.duck.execute(f"ATTACH '{warehouse}' AS lake (TYPE iceberg, ENDPOINT '{it.status['catalog_url']}', {LOGINS[who]}); USE lake.public")

[(before,)] = it.postgres.execute("SELECT (clock_timestamp() AT TIME ZONE 'UTC')::text").fetchall()
it.postgres.execute("SELECT pg_sleep(0.1); DELETE FROM past WHERE n > 10")
subprocess.run([program, "checkpoint", "--dir", f"{folder}/c"], check=True, capture_output=True)
for warehouse in ["postgres", "postgres@now", "postgres@cut"]:
    for who in LOGINS:
        attach(warehouse, who)
        if warehouse == "postgres" and not is_tested:
            expect("A table", ask("FROM past"), "attach DATABASE@now")
            continue
        for sql in ["sum(n) FROM past", "sum(amount) FROM price", "count(*) FROM parent"]: it.duckdb(f"SELECT {sql}")
        if is_steered: expect("Row ids", ask("SELECT count(DISTINCT _row_id) FROM parent"), [(10,)])
        no_past = "no-time-travel-here|no-file-has-this-schema|Table with name past does not exist"
        expect("AT", ask(f"SELECT count(n) FROM past AT (TIMESTAMP => TIMESTAMP '{before}')"), no_past)
        expect("iceberg_scan", ask(f"SELECT count(n) FROM iceberg_scan('lake.public.past', snapshot_from_timestamp => TIMESTAMP '{before}')"), no_past)
        if not is_tested:
            expect("A table that needs a stand-in", ask("SELECT sum(id) FROM booking"), "column status is not served under its name")
            continue
        it.duckdb("SELECT sum(id) FROM booking")
        expect("All other columns", ask("SELECT * EXCLUDE (status) FROM booking WHERE id = 1"), [(1, "paid")])
        expect("Their names", [row[0] for row in it.duck.execute("DESCRIBE booking").fetchall()], ["id", "status__text", "status"])
        for condition in ["status IS NULL", "status IS NOT NULL", "status IS NULL AND id > 1", "status IS NULL OR id = 9", "status::text IS NULL", "NOT (status IS NOT NULL)",
                          "status IS NOT DISTINCT FROM NULL", "coalesce(status::text, 'x') = 'x'", "(status IS NULL) = true"]:
            it.duckdb(f"SELECT count(*) FROM booking WHERE {condition}", RENAMED)
        for sql in ["count(status) FROM booking", "count(*) FILTER (WHERE status IS NULL) FROM booking", "count(*) FROM ticket WHERE NOT EXISTS (SELECT 1 FROM booking WHERE status IS NULL)"]:
            it.duckdb(f"SELECT {sql}", RENAMED)

for who in LOGINS if is_steered else []:
    attach("postgres", who)
    for _ in range(3):
        it.postgres.execute(BOOK)
        it.duckdb("SELECT (SELECT count(*) FROM debit), (SELECT count(*) FROM credit)")
    expect("Row ids with a tail", ask("SELECT count(*) - count(DISTINCT _row_id) FROM debit"), [(0,)])

    it.duck.execute("BEGIN")
    debits, prices = ask("SELECT count(*) FROM debit"), it.postgres.execute("SELECT sum(amount) FROM price").fetchall()
    it.postgres.execute(f"{BOOK}; INSERT INTO price VALUES (10 / 3.0, 'infinity')")
    expect("A transaction's second table", ask("SELECT count(*) FROM credit"), debits)
    expect("One whose new values need another schema", ask("SELECT sum(amount) FROM price"), prices)
    it.duck.execute("ROLLBACK")

    done = threading.Event()
    def book() -> None:
        with psycopg.connect(it.status["oltp_url"], autocommit=True) as writer:
            while not done.is_set(): writer.execute(BOOK)
    writer = threading.Thread(target=book); writer.start()
    balances = [ask("SELECT (SELECT sum(amount) FROM debit) - (SELECT sum(amount) FROM credit)") for _ in range(15)]
    done.set(); writer.join()
    expect("The balance beside a writer", balances, [[(0,)]] * 15)
sys.exit(10 * bool(it.wrong))
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED

#!/bin/bash
# Bug: W470
# State: mended
# Cases: PG=15, PG=18
# Promised: where the answer could differ, the primary runs an offloaded query.
# What happened: an INSERT's rows came from a later moment than its stable functions read. The control: the same without the setting.
. "$(dirname "$0")/../lib.sh"
up --postgres "${PG:-15}" --pageserver-memory 2GB --query-memory 1GB
q "$OLTP" <<'SQL' || exit 2
ALTER DATABASE postgres SET tidemark.max_wait = '2min';
CREATE TABLE counter AS SELECT 0 AS n;
SELECT lo_from_bytea(5000, int4send(0));
CREATE FUNCTION counted() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM counter); END';
CREATE FUNCTION inlined() RETURNS int VOLATILE LANGUAGE sql AS 'SELECT counted()';
CREATE FUNCTION fixed(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n FROM counter';
CREATE FUNCTION stamp() RETURNS trigger STABLE LANGUAGE plpgsql AS 'BEGIN NEW.again = counted(); RETURN NEW; END';
CREATE FUNCTION fresh() RETURNS int VOLATILE LANGUAGE plpgsql AS 'BEGIN RETURN counted(); END';
CREATE DOMAIN current AS int CHECK (VALUE = counted()); CREATE DOMAIN renamed AS current;
CREATE TABLE seen (key int PRIMARY KEY, n int, again int DEFAULT counted());
CREATE TABLE stamped (n int, again int) PARTITION BY LIST (n); CREATE TABLE part PARTITION OF stamped DEFAULT;
CREATE TRIGGER stamp BEFORE INSERT ON part FOR EACH ROW EXECUTE FUNCTION stamp();
CREATE TABLE checked (n int CHECK (n = counted())); CREATE TABLE typed (n renamed);
CREATE TABLE derived (n int, again int GENERATED ALWAYS AS (fixed(n)) STORED);
CREATE TABLE lane AS SELECT 1 AS id; ALTER TABLE lane ADD PRIMARY KEY (id); CREATE DOMAIN natural_number AS int CHECK (VALUE >= 0);
CREATE TABLE usual (id serial PRIMARY KEY, lane int REFERENCES lane, n natural_number CHECK (n < 1e9), at timestamptz DEFAULT now(), later int DEFAULT fresh());
SQL
yes 'UPDATE counter SET n = n + 1 RETURNING lo_put(5000, 0, int4send(n));' | q "$OLTP" >/dev/null & WRITER=$!
also_stop() { kill $WRITER; }
while read -r statement; do
    for offload in off on; do
        torn=$({ echo "SET tidemark.offload = $offload; SET client_min_messages = warning;"
                 for _ in {1..20}; do echo "DELETE FROM seen; INSERT INTO seen VALUES (0, 0, 0); $statement;"; done; } | q "$OLTP") &&
            [[ $torn != *t* ]] || { [ $offload = on ] || exit 2; bad "$statement"; }
    done
done <<'SQL'
INSERT INTO seen SELECT 1, n FROM counter RETURNING n <> again
INSERT INTO seen SELECT 1, n, 0 FROM counter RETURNING n <> counted()
INSERT INTO seen SELECT 0, n, 0 FROM counter ON CONFLICT (key) DO UPDATE SET n = excluded.n, again = counted() RETURNING n <> again
INSERT INTO seen SELECT 1, n, 0 FROM counter RETURNING n <> inlined()
INSERT INTO seen SELECT 1, n, 0 FROM counter RETURNING n <> fixed(n)
INSERT INTO seen SELECT 1, n, 0 FROM counter RETURNING int4send(n) <> lo_get(5000)
INSERT INTO stamped SELECT n FROM counter RETURNING n <> again
INSERT INTO checked SELECT n FROM counter
INSERT INTO typed SELECT n FROM counter
PREPARE fill (int) AS INSERT INTO seen SELECT 1, n, $1 FROM counter; DO $$BEGIN EXECUTE 'EXPLAIN ANALYZE EXECUTE fill (counted())'; END$$; DEALLOCATE fill; SELECT n <> again FROM seen
SQL
offloaded() { q "$OLTP" -c "SET tidemark.offload = on" -c "$1" 2>&1; }
# Nothing foretells this reader.
said=$(offloaded "INSERT INTO derived SELECT n FROM counter")
[[ $said == *ERROR*"earlier moment"*"tidemark.offload off"* ]] || bad "a generated column has read beside the node: $said"
plan=$(offloaded "EXPLAIN ANALYZE INSERT INTO usual (lane, n) SELECT 1, n FROM counter")
[[ $plan == *"on counter"*"never executed"* ]] || bad "keys, checks and defaults keep a query on the primary: $plan"
exit $FAILED

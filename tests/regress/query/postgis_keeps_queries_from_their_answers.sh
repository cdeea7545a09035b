#!/bin/bash
# Bug: B315 B316 B317
# State: mended
# Analysts get PostgreSQL's answers, and from the engine where a query does not use an extension. PostGIS's cast from text sends count(text) to the row store,
# and so does its column under a SELECT * that nothing reads. A query that could use a spatial index is refused. Control: the count before the extension is there.
. "$(dirname "$0")/../lib.sh"
up --postgres 15 --safekeepers 1 --pageserver-memory 2GB --query-memory 1GB
# answers FALLBACK SQL
answers() { local right got
    right=$(q "$OLTP" -c "$2") || exit 2
    got=$(q "$OLAP" -c "SET client_min_messages = error; SET tidemark.fallback = $1" -c "$2" 2>&1)
    [ "$got" = "$right" ] || bad "$2: PostgreSQL [$right], analysts [$got]"; }
q "$OLTP" -c "CREATE TABLE shipper AS SELECT i AS id, 'name ' || i % 100 AS name FROM generate_series(1, 1000) i" || exit 2
answers off "SELECT count(DISTINCT name) FROM shipper"; [ $FAILED = 0 ] || exit 2
q "$OLTP" <<'SQL' || exit 2
CREATE EXTENSION postgis;
CREATE TABLE ping AS SELECT i AS id, 1 + i % 1000 AS shipper, at, at::geography AS place
    FROM generate_series(1, 5000) i, ST_SetSRID(ST_MakePoint(i % 100 / 10.0, i / 1000.0), 4326) at;
CREATE VIEW staged AS SELECT * FROM ping;
CREATE INDEX ON ping USING gist (at); CREATE INDEX ON ping USING gist (place); CREATE INDEX ON ping USING spgist (at); CREATE INDEX ON ping USING brin (at);
ANALYZE ping;
SQL
for it in "count(name)" "count(DISTINCT name)" "cardinality(array_agg(name))" "max(concat(name, '!'))" "count(jsonb_build_object('n', name))"; do
    answers off "SELECT $it FROM shipper WHERE name <> 'name 7'"
done
for it in source "(SELECT * FROM ping)" staged; do
    answers off "WITH source AS (SELECT * FROM ping) SELECT name, sum(p.id) FROM shipper s JOIN $it p ON s.id = shipper GROUP BY 1 ORDER BY 1 LIMIT 3"
done
for it in "ST_DWithin(at, 'SRID=4326;POINT(1 1)', 0.3)" "ST_DWithin(place, 'POINT(1 1)', 30000)" "ST_Contains(ST_MakeEnvelope(1, 1, 2, 2, 4326), at)" "at && ST_MakeEnvelope(1, 1, 2, 2, 4326)"; do
    answers on "SELECT count(*), sum(id) FROM ping WHERE $it"
done
answers on "SELECT id, ST_AsText(ST_Transform(at, 3857), 1) FROM ping ORDER BY at <-> 'SRID=4326;POINT(1.01 1.01)' LIMIT 3"
exit $FAILED

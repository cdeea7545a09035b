#!/bin/bash
# Bug: L83 B255
# State: mended
# A source with PostGIS must come over, also for a role that may only read, and after its extensions were upgraded in place.
# A function of it that was replaced must be named.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0 --postgres 15
q "$SOURCE/postgres" -c "CREATE ROLE reader LOGIN IN ROLE pg_read_all_data" -c "CREATE DATABASE maps" && q "$SOURCE/maps" <<'SQL' || exit 2
CREATE EXTENSION postgis; CREATE EXTENSION postgis_raster; CREATE EXTENSION pg_trgm VERSION '1.3';
CREATE EXTENSION postgis_topology; CREATE EXTENSION fuzzystrmatch; CREATE EXTENSION postgis_tiger_geocoder;
SELECT FROM topology.createtopology('roads', 4326); SELECT FROM topology.topogeo_addlinestring('roads', 'SRID=4326;LINESTRING(0 0, 1 1)');
INSERT INTO spatial_ref_sys SELECT 990001, 'own', 1, srtext, proj4text FROM spatial_ref_sys WHERE srid = 4326;
CREATE TABLE port (id int PRIMARY KEY, place geometry(point, 990001)); CREATE INDEX ON port USING gist (place);
INSERT INTO port SELECT n, st_setsrid(st_point(n / 7.0, n / 3.0), 990001) FROM generate_series(1, 100) n;
SQL
q "$SOURCE/postgres" -c "CREATE DATABASE upgraded TEMPLATE maps" -c "CREATE DATABASE changed TEMPLATE maps" &&
    q "$SOURCE/upgraded" -c "SET client_min_messages = error" -c "SELECT postgis_extensions_upgrade()" >/dev/null &&
    q "$SOURCE/changed" -c "CREATE OR REPLACE FUNCTION st_area(text) RETURNS float8 IMMUTABLE STRICT RETURN 7" || exit 2
ASK="SELECT sum(st_x(place)), count(*), min(auth_name), (SELECT count(*) FROM roads.node), topology.gettopologyid('roads') FROM port JOIN spatial_ref_sys ON srid = st_srid(place) WHERE place && st_makeenvelope(0, 0, 9, 9, 990001)"
for url in "${SOURCE/postgres@/reader@}/maps" "$SOURCE/upgraded"; do
    tm import "$url" && [ "$(q "$url" -c "$ASK")" = "$(q "${OLTP%/*}/${url##*/}" -c "$ASK")" ] || bad "${url##*/} does not come over"
done
tm import "$SOURCE/changed" 2>&1 | grep 'no dump has these as the source has them: the function public.st_area(text)\.' || bad "just st_area must be named"
exit "$FAILED"

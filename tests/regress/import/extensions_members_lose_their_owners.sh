#!/bin/bash
# Bug: L83
# State: open
# L83. A role was a superuser for as long as it took to install some extensions, and another was given a function of one.
# Their members must have those owners in the copy, and work on both endpoints. FROM and TO are the versions of PostgreSQL. ALL=1 takes all of contrib.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock "${FROM:-15}"; up --postgres "${TO:-15}"
NAMES='{citext,dblink,hstore,lo,pg_buffercache,pg_trgm,postgres_fdw,unaccent}'
[ -z "${ALL:-}" ] || NAMES=$(q "$OLTP" -c "SELECT array_agg(name) FROM pg_available_extensions WHERE name !~ '^(address_|adminpack|pg_walinspect|plp|plt|postgis|tidemark)|_pl'")
q "$SOURCE/postgres" -c "CREATE ROLE app LOGIN SUPERUSER PASSWORD 'p'; CREATE ROLE \"an other\"" -c "CREATE DATABASE shop OWNER app" && q "$SOURCE/shop" <<SQL || exit 2
SET ROLE app; SET client_min_messages = error;
SELECT format('CREATE EXTENSION IF NOT EXISTS %I CASCADE', name) FROM pg_available_extensions WHERE name = ANY ('$NAMES') \gexec
GRANT USAGE ON FOREIGN DATA WRAPPER postgres_fdw TO "an other"; ALTER FUNCTION show_trgm OWNER TO "an other";
RESET ROLE; ALTER ROLE app NOSUPERUSER; SET ROLE app;
CREATE FUNCTION plain(text) RETURNS text IMMUTABLE RETURN unaccent('unaccent', \$1);
CREATE TABLE t (name citext PRIMARY KEY, tags hstore); INSERT INTO t VALUES ('Ann', 'a => 1'); CREATE INDEX ON t USING gin (plain(name) gin_trgm_ops);
SQL
tm import "$SOURCE/shop" >"$DIR/told" 2>&1 || { bad "it is refused: $(tail -n 1 "$DIR/told")"; exit 1; }
OWNED="SELECT DISTINCT type, replace(replace(identity, '\"', ''), 'pg_catalog.', ''), refobjid::regrole FROM pg_shdepend, pg_identify_object(classid, objid, 0)
    WHERE deptype = 'o' AND dbid = (SELECT oid FROM pg_database WHERE datname = 'shop')
      AND identity !~ 'fdw_get_connections|statements_reset' ORDER BY 1, 2"
ACL="SELECT DISTINCT unnest(fdwacl)::text FROM pg_foreign_data_wrapper WHERE fdwname = 'postgres_fdw' UNION SELECT unnest(proacl)::text FROM pg_proc WHERE proname = 'dblink_connect_u' ORDER BY 1"
diff <(q "$SOURCE/shop" -c "$OWNED" -c "$ACL") <(q "${OLTP%/*}/shop" -c "$OWNED" -c "$ACL") >"$DIR/diff" || bad "owners or grants differ: $(head "$DIR/diff")"
for url in "$OLTP" "$OLAP"; do url=${url#*@}
    got=$(q "postgresql://app:p@${url%/*}/shop" -c "SELECT tags -> 'a', similarity(name, 'ann'), plain(name), show_trgm('a') FROM t WHERE name = 'ANN'")
    [ "$got" = '1|1|Ann|{"  a"," a "}' ] || bad "$url: $got"
done
exit "$FAILED"

#!/bin/bash
# Bug: W401 W402 W403 W468 W469
# State: mended
# Cases: PG=15, PG=18
# Promised: where the answer could differ, the primary runs an offloaded query.
# What happened: the printed query sorted by an output column of the same name (W401), a table's name came with its schema (W402),
# a view's whole row had other keys (W403), as had a subquery's (W468), and a user's `=` became PostgreSQL's (W469).
# The control: the same statements without the setting.
. "$(dirname "$0")/../lib.sh"
up --postgres "${PG:-15}"
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE t AS SELECT n id, n % 3 g, timestamp '2024-01-01' + n * interval '1 hour' AS at FROM generate_series(1, 20) n;
CREATE VIEW v AS SELECT id a, g b FROM t;
CREATE VIEW documents AS SELECT to_jsonb(v) FROM v;
ALTER VIEW v RENAME a TO renamed;
CREATE OPERATOR = (LEFTARG = int, RIGHTARG = int, FUNCTION = int4lt);
ALTER DATABASE postgres SET search_path = public, pg_catalog;
SQL
stored() { q "$OLTP" -c "SET tidemark.offload = $1" -c "CREATE TABLE kept AS $2" -c 'SELECT kept FROM kept ORDER BY kept::text' -c 'DROP TABLE kept'; }
while read -r query; do
    wanted=$(stored off "$query") && [[ $wanted == "$(q "$OLTP" -c "SELECT kept FROM ($query) kept ORDER BY kept::text")" ]] || exit 2
    got=$(stored on "$query")
    [[ $got == "$wanted" ]] || bad "$query: $(head -n 3 <<<"$got" | xargs -d '\n'), not $(head -n 3 <<<"$wanted" | xargs -d '\n')"
done <<'SQL'
SELECT id::text AS id FROM t ORDER BY t.id DESC LIMIT 3
SELECT at::date AS at, id FROM t ORDER BY t.at DESC LIMIT 1
SELECT g AS id, id AS old_id FROM t ORDER BY old_id LIMIT 2
SELECT DISTINCT ON (t.id) id / 10 AS id FROM t
SELECT concat(tableoid::regclass) AS source FROM t
SELECT jsonb_build_object('source', tableoid::regclass) FROM t
SELECT to_jsonb(x) FROM v x (p, q)
TABLE documents
SELECT to_json(q) FROM (SELECT * FROM t a JOIN t b ON a.at = b.at) q
WITH q AS (SELECT count(*), count(g) FROM t) SELECT to_json(q) FROM q
SELECT to_json(q) FROM (SELECT at FROM t) a FULL JOIN (SELECT at FROM t) b USING (at), (SELECT max(at) AS at FROM t) q
SELECT to_json(j) FROM t a JOIN t b USING (at) AS j
SELECT to_json(j) FROM (t a JOIN t b ON a.at = b.at) j
SELECT nullif(id, 3) FROM t
SELECT id IS DISTINCT FROM 3 AS differs FROM t
SELECT CASE id WHEN 3 THEN 'yes' END FROM t
SELECT count(*) FROM t a JOIN t b USING (id)
SQL
exit $FAILED

#!/bin/bash
# Bug: W401 W402 W403
# State: mended
# Cases: PG=15, PG=18
# Promised: where the answer could differ, the primary runs an offloaded query.
# What happened: the printed query sorted by an output column of the same name (W401), a table's name came with its schema (W402),
# and a view's whole row had other keys (W403). The control: the same statements without the setting.
. "$(dirname "$0")/../lib.sh"
up --postgres "${PG:-15}"
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE t AS SELECT n id, n % 3 g, timestamp '2024-01-01' + n * interval '1 hour' AS at FROM generate_series(1, 20) n;
CREATE VIEW v AS SELECT id a, g b FROM t;
CREATE VIEW documents AS SELECT to_jsonb(v) FROM v;
ALTER VIEW v RENAME a TO renamed;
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
SQL
exit $FAILED

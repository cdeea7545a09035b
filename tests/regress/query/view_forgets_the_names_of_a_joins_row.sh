#!/bin/bash
# Bug: W197
# State: mended
# Analysts get PostgreSQL's answer or a clear error (P34). In a view, a join's whole row becomes JSON with the keys f1, f2 and so on, and not its columns'
# names. On 18 that is so in any aggregate, and on 15 for the alias of USING. Control: the view's query by itself.
# Cases: VERSION=15, VERSION=18
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up --postgres "${VERSION:-18}"
ALL="SELECT jsonb_agg(j) AS doc FROM (parcel JOIN port USING (code)) j"; KEYS="SELECT to_jsonb(j) AS doc FROM parcel JOIN port USING (code) AS j"
q "$OLTP" -c "CREATE TABLE parcel AS SELECT 'RTM' AS code, 12 AS weight; CREATE TABLE port AS SELECT 'RTM' AS code, 'Rotterdam' AS city;
    CREATE VIEW report AS $ALL; CREATE VIEW keys AS $KEYS;
    CREATE TYPE pair AS (code text, weight int); CREATE VIEW plain AS SELECT to_jsonb(ROW(code, weight)) AS a, to_jsonb(ROW(p.*)) AS b, to_jsonb((code, weight)::pair) AS c FROM parcel p" || exit 2
same control "$ALL; $KEYS"
same "an aggregate" "SELECT doc FROM report"
same "a key" "SELECT doc -> 0 ->> 'city' IS NULL FROM report"
same "the alias of USING" "SELECT doc FROM keys"
same control "SET tidemark.fallback = off; SELECT * FROM plain"
exit $FAILED

#!/bin/bash
# Bug: W182
# State: mended
# W182, W185. Only some changes have PostgreSQL read a prepared statement's literals anew. After any, analysts get its answer or 0A000, from the engine and
# from the row store. After one that surely does, or if the literal means the same, they must get the answer.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
up
q "$OLTP" -c "CREATE SCHEMA other; CREATE TABLE event WITH (autovacuum_enabled = off) AS
    SELECT timestamptz '2024-01-01 00:00+00' + i * interval '1 hour' AS at, 'cats' AS words FROM generate_series(-20, 20) i" || exit 2
TOKYO="SET TIME ZONE 'Asia/Tokyo'" UTC="SET TIME ZONE 'UTC'" REFILL="TRUNCATE work; INSERT INTO work VALUES (1)"
# `try MUST WHAT SQL` compares the last run.
try() { local right got start="$UTC; CREATE TEMP TABLE work AS SELECT 1 AS n; CREATE INDEX own ON work (n); ANALYZE work; CREATE TEMP TABLE bare AS SELECT 1 AS m;
        PREPARE p AS SELECT count($COUNTED) FROM work, bare, event WHERE at >= '${SINCE:-2024-01-01}'; EXECUTE p;"
    right=$(answer "$OLTP" "$start $3; EXECUTE p;" | tail -n 1); got=$(answer "$OLAP" "$start $3; EXECUTE p;" | tail -n 1)
    [[ $right == [23][01] ]] || exit 2
    [[ $got == "$right" || $1 == may_refuse && $got == *0A000* ]] || bad "count($COUNTED), $2: PostgreSQL $right, analysts $got"; }
for COUNTED in words "to_tsvector(words)"; do
    try may_refuse "pg_temp in another place" "$TOKYO; SET search_path = public, pg_temp; EXECUTE p; $UTC"
    try may_refuse "an ANALYZE that finds nothing new" "$TOKYO; ANALYZE work"
    try may_refuse "an index that is skipped" "$TOKYO; CREATE INDEX IF NOT EXISTS own ON work (n)"
    try may_refuse "a second TRUNCATE in a transaction" "BEGIN; TRUNCATE bare; EXECUTE p; $TOKYO; TRUNCATE bare; INSERT INTO bare VALUES (1)"
    try may_refuse "an ANALYZE in another zone" "$TOKYO; ANALYZE bare; EXECUTE p; $UTC"
    try may_refuse "a TRUNCATE that is rolled back" "$TOKYO; BEGIN; TRUNCATE work; ROLLBACK; EXECUTE p; $UTC"
    try must_answer "the same zone again" "$UTC; ANALYZE work; EXECUTE p; $TOKYO; $UTC"
    try must_answer "a TRUNCATE" "$TOKYO; $REFILL"
    try must_answer "another path" "$TOKYO; SET search_path = other, public"
    SINCE="2024-01-01 00:00+00" try must_answer "a literal with its offset" "$TOKYO; ANALYZE bare; EXECUTE p; SET TIME ZONE 'America/Lima'"
done
exit $FAILED

#!/bin/bash
# Bug: C35
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# C35. docs/security.md: a role gets 53400 once its definitions reach tidemark.definitions_limit. A view whose constant's type
# was locked counted as 64 kB, however long that is. Here each prints as 0.9 MB, or as 55 kB, and a second session holds the earlier ones' types. LOCK=0 is the control.
# Cases: ITEMS=1000 VIEWS=120, ITEMS=60 VIEWS=300
up --pageserver-memory 2GB --query-memory 200MB; role
q "$OLTP" -c "CREATE SCHEMA u AUTHORIZATION u" -c "CREATE TABLE bystander AS SELECT 1 AS id" || exit 2
limit_mb=$(q "$OLTP" -c "SELECT setting FROM pg_settings WHERE name = 'tidemark.definitions_limit'") || exit 2
constant="(\"{$(printf '1e900,%.0s' $(seq "${ITEMS:-1000}"))1}\")"
coproc HOLDER { q "$U_OLTP"; }
hold() { echo "$1; SELECT 'done';" >&"${HOLDER[1]}"; read -rt 30 -u "${HOLDER[0]}" || exit 2; }

hold "SET client_min_messages = error; BEGIN"
made=0
for i in $(seq "${VIEWS:-120}"); do
    error=$(q "$U_OLTP" -c "CREATE TYPE n$i AS (v numeric[])" -c "CREATE VIEW v$i AS SELECT '$constant'::n$i IS NULL" 2>&1) ||
        { [[ $error == *"too many definitions"* || $error == *"too long for a definition"* ]] && break; echo "$error"; exit 2; }
    made=$i
    [ "${LOCK:-1}" = 0 ] || hold "DROP TYPE n$i CASCADE"
done
hold ROLLBACK

kept_mb=$(q "$U_OLTP" -c "SELECT coalesce(sum(length(definition)), 0) >> 20 FROM pg_views WHERE schemaname = 'u'") || exit 2
[ "$kept_mb" -le "$limit_mb" ] || bad "the role has $made views that print as $kept_mb MB, and its share is $limit_mb MB"
timeout 40 psql -XqAt "$OLAP" -c "SET tidemark.max_wait = '30s'" -c "SELECT count(*) FROM bystander" || bad "another role's query fails"
echo "With $made views, query-1 had $(peak_mb query-1) MB of its 200"
exit $FAILED

#!/bin/bash
# Bug: W137
# State: mended
# docs/iceberg.md: where a held-back table "could show half a transaction, the catalog answers 503".
# One transaction moves a table's rows to another and drops it. The counter of OIDs has come round, and an equal table takes its name, OID and
# file number. While that is held back, other engines get the dropped table's rows for it, beside the moved ones.
# The file hold-transcoder stands in for a long job. Needs cc and PostgreSQL 18's headers.
# With EARLY=1 the table is held back already when it is replaced.
# Cases: EARLY=0, EARLY=1
. "$(dirname "$0")/../lib.sh"
headers=$(dirname "$(find /opt/tidemark/postgresql-18/include /usr/include/postgresql/18 -name fmgr.h 2>/dev/null | head -1)")
: >"$DIR/xlocale.h"  # The headers may ask for it, and glibc has it no more.
cc -O2 -shared -fPIC -I"$DIR" -I"$headers" -o "$DIR/oids.so" "$(dirname "$0")/../lib/oids.c" || exit 2
up --postgres 18 --cut-interval 1s
hold() { for node in "$DIR"/c/nodes/pageserver-*; do echo -n "$1" >"$node/hold-transcoder"; done; }
URL=$(st "s['catalog_url']") TOKEN=$(st "s['catalog_token']")
rows() { curl -s --noproxy '*' -H "Authorization: Bearer $TOKEN" "$URL/v1/5/namespaces/public/tables/$1" | grep -oP '"total-records":"\K\d+'; }
until_rows() { local end=$((SECONDS + 90)); until [ "$(rows "$1")" = "$2" ]; do [ $SECONDS -lt $end ] && sleep 0.3 || return 1; done; }
q "$OLTP" -c "CREATE FUNCTION next_oid_is(oid) RETURNS void LANGUAGE c AS '$DIR/oids.so', 'skip_oids_until'; CREATE TABLE done (id int); CREATE TABLE clock (id int)" || exit 2
oid=$(q "$OLTP" -c "CREATE TABLE job (id int); INSERT INTO job VALUES (1), (2)" -c "SELECT 'job'::regclass::oid") || exit 2
q "$OLTP" -c "SELECT next_oid_is($oid)" -c CHECKPOINT >/dev/null && tm checkpoint >/dev/null 2>&1 || exit 2
if [ "${EARLY:-0}" = 1 ]; then
    hold "$oid"; q "$OLTP" -c "UPDATE job SET id = id + 2" -c "INSERT INTO clock VALUES (1)" && until_rows clock 1 || exit 2
    q "$OLTP" -c "INSERT INTO clock VALUES (2)" && until_rows clock 2 || exit 2
else hold ""; sleep 2; fi
q "$OLTP" -c "INSERT INTO done TABLE job; DROP TABLE job" -c "VACUUM pg_class" -c CHECKPOINT -c "CREATE TABLE job (id int)" || exit 2
[ "$(q "$OLTP" -c "SELECT 'job'::regclass::oid")" = "$oid" ] && q "$OLAP" -c "TABLE job" || exit 2
hold "$oid"; until_rows "done" 2 || exit 2
[ "$(rows job)" != 2 ] || bad "both tables are served with the two rows"
rm "$DIR"/c/nodes/pageserver-*/hold-transcoder
until_rows job 0 || bad "the new table is never served"
exit $FAILED

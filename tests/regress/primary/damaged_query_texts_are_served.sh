#!/bin/bash
# Bug: K8
# State: mended
# CI: no
# Promised: damaged bytes are never served. pg_stat_statements keeps its texts in a file of the leader, in which a byte changes.
# Control: the text before the damage, and after a reset. POSTGRES=18 tries that version.
. "$(dirname "$0")/../lib.sh"
up --postgres "${POSTGRES:-15}" --query-nodes 0 --set shared_preload_libraries=pg_stat_statements
q "$OLTP" -c "CREATE EXTENSION pg_stat_statements" -c "CREATE TABLE salaries ()" || exit 2
text() { q "$OLTP" -c "SELECT query FROM pg_stat_statements WHERE query ~ '^CREATE TABLE'"; }
[ "$(text)" = "CREATE TABLE salaries ()" ] || exit 2
file=$(echo "$(st "[x['dir'] for x in n.values() if x['state'] == 'leading'][0]")"/pgdata-*/pg_stat_tmp/pgss_query_texts.stat)
printf g | dd of="$file" bs=1 seek="$(grep -abo salaries "$file" | cut -d: -f1)" conv=notrunc status=none || exit 2
[[ $(text) != *galaries* ]] || bad "the view shows: $(text)"
q "$OLTP" -c "SELECT pg_stat_statements_reset()" -c "CREATE TABLE later ()" >/dev/null
[ "$(text)" = "CREATE TABLE later ()" ] || bad "after a reset the view shows: $(text)"
! grep -h "could not truncate" "$DIR"/c/logs/primary-*.log || bad "the reset failed"
exit $FAILED

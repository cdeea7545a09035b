#!/bin/bash
# Bug: B5
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# promises.md: "What has expired is deleted", and "Memory and disk stay bounded". A test suite makes a database from a template
# of 50 one-row tables every 3 s, and drops it 30 s later. A copy's tables are imaged six to a cut, and it is dropped first. So
# at every snapshot some copy still reads through to its source, the oldest position never moves again, and nothing
# is deleted in any database. CONTROL=1 does the same with an empty template.
up --retention 20s --cut-interval 2s --lake-grace 1s
q "$OLTP" -c "CREATE DATABASE fixture" -c "CREATE TABLE busy (v text)" || exit 2
[ -n "${CONTROL:-}" ] || seq 50 | sed 's/.*/CREATE TABLE t& AS SELECT 1 AS id;/' | q "${OLTP%/*}/fixture" || exit 2
tm checkpoint >/dev/null 2>&1 || exit 2
oldest() { for url in $(st "' '.join(x['metrics_url'] for x in n.values() if x['role'] == 'pageserver')"); do
    curl -s "$url" | awk '/^tidemark_pageserver_oldest_position/ {print $2}'; done | sort -n | tail -1; }
began=$SECONDS; first=
for ((i = 0; SECONDS - began < ${SECONDS_MAX:-130}; i++)); do
    q "$OLTP" -c "SET client_min_messages = error" -c "CREATE DATABASE test_$((i + 10)) TEMPLATE fixture" -c "DROP DATABASE IF EXISTS test_$i" \
        -c "TRUNCATE busy; INSERT INTO busy SELECT md5(random()::text) FROM generate_series(1, 30000)" || exit 2
    [ -z "$first" ] && [ $((SECONDS - began)) -ge 30 ] && first=$(q "$OLTP" -c "SELECT pg_current_wal_lsn() - '0/0'")
    [ $((i % 8)) = 7 ] && echo "$((SECONDS - began)) s: oldest position $(oldest), bucket $(du -sm "$(st "s['store']['dir']")" | cut -f1) MB"
    sleep 3
done
now=$(oldest); echo "$i databases made; oldest position $now; the position at 30 s was $first; the retention is 20 s"
[ "$now" -ge "$first" ] || bad "what is five retentions old has not expired; problems in the status: [$(problems)]"
exit $FAILED

#!/bin/bash
# Bug: K22
# State: mended
# CI: no
# K22. A role with no grants takes every connection, holds vacuum back, and keeps the queue of notifications from being emptied.
# Passes if stock PostgreSQL does just the same.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up --query-nodes 0 --set max_connections=60; stock "max_connections = 60"
DIRECT=$(st "[x['url'] for x in n.values() if x['state'] == 'leading'][0]")
trial() { local admin=$2 user=postgresql://u:p@${2#*@} end=$((SECONDS + 40))
    q "$admin" -c "CREATE ROLE u LOGIN PASSWORD 'p'; CREATE ROLE v LOGIN PASSWORD 'p'; CREATE TABLE t AS SELECT generate_series(1, 1000)" || exit 2
    open "$1" "$user"; tell "$1" "LISTEN c; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT" >/dev/null
    GOT="dead rows stay: $(ask "$admin" "DELETE FROM t" "VACUUM t" "SELECT pg_relation_size('t') > 0")"
    GOT+=", notifications stay: $(ask "$admin" "DO 'BEGIN PERFORM pg_notify(''c'', i || repeat(''x'', 7000)) FROM generate_series(1, 200) i; END'" "SELECT pg_notification_queue_usage() > 0")"
    until ask "postgresql://v:p@${2#*@}" SELECT | grep -q "slots are reserved"; do [ $SECONDS -lt $end ] || return
        for _ in {1..10}; do psql -X "$user" -c "SELECT pg_sleep(90)" >/dev/null 2>&1 & OPENED+=" $!"; done; sleep 0.5
    done; GOT+=", others are kept out"; }
trial theirs "$SOURCE/postgres"; echo "$GOT"; [ "$GOT" = "dead rows stay: t, notifications stay: t, others are kept out" ] || exit 2
expected=$GOT; trial ours "$DIRECT"; [ "$GOT" = "$expected" ] || bad "$GOT"
exit $FAILED

#!/bin/bash
# Bug: W40
# State: mended
. "$(dirname "$0")/../lib.sh"
# After a reload `ALTER SYSTEM` applies to new sessions at once, as a role's and a database's stored settings do in PostgreSQL.
# The first superuser logs in to a query node that is a few seconds behind. Right: a setting that was acknowledged before holds in that session.
up --replicas 1
pageserver=$(st "n['pageserver-1']['pids'][0]")
for whose in SYSTEM "DATABASE postgres" "ROLE postgres"; do
    # A role's and a database's must hold without a reload.
    [ "$whose" = SYSTEM ] && after="SELECT pg_reload_conf()" || after="SELECT 1"
    # The primary can write on only with pages that it has, so all is done once beforehand.
    q "$OLTP" -c "ALTER $whose SET timezone = 'UTC'" && q "$OLAP" -c "SELECT" || exit 2
    coproc ADMIN { psql -XqAt "$OLTP"; }
    echo "ALTER $whose SET timezone = 'UTC'; $after;" >&"${ADMIN[1]}"; read -r _ <&"${ADMIN[0]}"
    kill -STOP "$pageserver"; (sleep 6; kill -CONT "$pageserver") &
    echo "ALTER $whose SET timezone = 'Asia/Tokyo'; $after; \\q" >&"${ADMIN[1]}"; read -r _ <&"${ADMIN[0]}"
    day=$(q "$OLAP" -c "SELECT timestamptz '2020-01-01 20:00+00'::date" 2>&1); wait
    [ "$day" = 2020-01-02 ] || bad "after ALTER $whose, the day is $day"
done
exit $FAILED

#!/bin/bash
# Bug: B204
# State: mended
# CI: no
# Promised: an analyst's SERIALIZABLE query waits for open serializable writers, and then answers. No fault gives an internal error.
# If a failover ends that wait, a pageserver can fail with "is past the applied position". The query then gets 58030 or, while the other
# replica is down, waits out tidemark.max_wait with no writer open. It is a race, so it gets many failovers.
# Control: the writer's session ends, with no failover.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2086
up ${UP:-}
q "$OLTP" -c "CREATE TABLE t AS SELECT 0 AS n" && tm node stop pageserver-2 2>/dev/null || exit 2
WRITER="FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
end_the_writer() { q "$OLTP" -c "SELECT pg_terminate_backend(pid) $WRITER"; }
fail_over() { local leader; leader=$(st "*[k for k, x in n.items() if x['state'] == 'leading']"); tm node stop "$leader"; tm node start "$leader"; }

# Takes what ends the wait. Prints the readers' errors.
trial() { q "$OLTP" -c "BEGIN ISOLATION LEVEL SERIALIZABLE" -c "SELECT pg_sleep(60) FROM t" >/dev/null 2>&1 &
    for _ in {1..100}; do [ "$(q "$OLTP" -c "SELECT count(*) $WRITER")" = 1 ] && break; sleep 0.1; done
    q "$OLTP" -c "BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE t SET n = n + 1; COMMIT"
    for _ in {1..80}; do
        q "$OLAP" -v VERBOSITY=verbose -c "SET tidemark.max_wait = '30s'" -c "BEGIN ISOLATION LEVEL SERIALIZABLE" -c "TABLE t" 2>&1 | grep ERROR &
    done
    sleep 1.5; "$1" >/dev/null 2>&1; wait; }
errors=$(trial end_the_writer); [ -z "$errors" ] || { echo "the control failed: $errors"; exit 2; }
for round in {1..25}; do
    errors=$(trial fail_over); [ -z "$errors" ] || { bad "at failover $round, $(wc -l <<<"$errors") of 80 readers got: ${errors%%$'\n'*}"; break; }
done
exit $FAILED

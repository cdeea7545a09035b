#!/bin/bash
# Bug: W133
# State: mended
# W67 rest. docs/promises.md: "A sequence never repeats a value that a client has seen" (P23, P15).
# One session has drawn 1, and has had no reply yet. A superuser sees that in the sequence's page. After the leader is killed, 1 is drawn again.
# The control reads the sequence itself.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; q "$OLTP" -c "CREATE EXTENSION pageinspect" || exit 2
# shellcheck disable=SC2155
repeats() { local leader=$(st "next(k for k, x in n.items() if x['state'] == 'leading')"); local pid=$(st "*n['$leader']['pids']")
    # shellcheck disable=SC2155
    q "$OLTP" -c "CREATE SEQUENCE $1" || exit 2; open $1 "$OLTP"; local unused=$(tell $1 "$2") seen
    q "$OLTP" -c "SELECT nextval('$1'), pg_sleep(60)" >/dev/null 2>&1 &
    for _ in {1..500}; do seen=$(tell $1 "$2"); [ "$seen" = "$unused" ] || break; done
    [ "$seen" != "$unused" ] || return 1; kill -KILL $pid
    for _ in {1..30}; do sleep 1; got=$(q "$OLTP" -c "SELECT nextval('$1')" 2>/dev/null) && break; done
    [ -n "$got" ] || exit 2; tm node start $leader >/dev/null 2>&1; [ "$got" = 1 ]; }
repeats control "TABLE control" || [ -z "${got:-}" ] && exit 2
for name in a b c d e f; do repeats $name "SELECT md5(substr(get_raw_page('$name', 0), 8000))" && { bad "1 was seen to be drawn, and came again"; break; }; done
exit $FAILED

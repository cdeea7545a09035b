#!/bin/bash
# Bug: S720
# State: mended
# Promised: the dashboard's token "shows analysts' queries, without their constants" (docs/security.md), and "no secret is written to a log".
# What happens: a statement is cut at 16 kB for the totals, and at 8 kB for the log, before its constants are taken out. If the cut falls inside
# a string, as it mostly does in a long list of them, the text cannot be scanned and is kept as it is. The dashboard then shows its constants,
# and the log those of one that has failed, with a password among them. The control: the same statements with a short list.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE patient (email text, diagnosis text); INSERT INTO patient VALUES ('a@example.org', 'none')" || exit 2
dashboard=$(st "s['dashboard_url']")
shown() { curl -sf -H "Authorization: Bearer ${dashboard#*#}" "${dashboard%#*}/state"; }
list() { seq -f "'$1-%06g@example.org'" "$2" | paste -sd ,; }

try() { local name=$1 count=$2 leaks=0 pad state
    # One of the two lengths has the cut inside a string.
    for pad in "" "     "; do
        q "$OLAP" <<<"SELECT count(*) AS $name FROM patient WHERE diagnosis = '$name-diagnosis' AND ${pad}email IN ($(list "$name" "$count"))" >/dev/null || exit 2
        # A script that is sent to the wrong endpoint.
        q "$OLAP" -c "CREATE ROLE $name LOGIN PASSWORD '$name-password'; ${pad}DELETE FROM patient WHERE email IN ($(list "$name" "$count"))" 2>/dev/null && exit 2
    done
    for _ in {1..60}; do state=$(shown); grep -q "AS $name" <<<"$state" && grep -q "ROLE $name" <<<"$state" && break; sleep 0.5; done
    grep -q "AS $name" <<<"$state" || { echo "the dashboard does not list the query"; exit 2; }
    grep -m1 -o ".\{60\}$name-diagnosis.\{50\}" <<<"$state" | sed 's/^/the dashboard has: /' | head -n 1 | grep . && leaks=1
    grep -m1 -o "CREATE ROLE.\{5,30\}$name-password'" <<<"$state" | sed 's/^/the dashboard has: /' | head -n 1 | grep . && leaks=1
    grep -h -m1 -o "statement=.\{5,50\}$name-password'" "$DIR"/c/logs/query-*.log | sed 's/^/the log has: /' | head -n 1 | grep . && leaks=1
    return $leaks; }

try control 10 || { echo "the control shows constants too"; exit 2; }
echo "control: with a list of 10 addresses, no constant is shown"
try long 1000 || bad "with a list of 1,000 addresses, the statement's constants are shown"
exit $FAILED

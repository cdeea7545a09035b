#!/bin/bash
# Bug: B762
# State: open
# CI: no, since it measures, and needs four cores of its own
# Promised: "The store stalls: Commits and `latest` go on, while the disks have room" (docs/promises.md).
# "The time that you have is the safekeepers' free disk over the rate of WAL" (docs/runbook.md).
# What happens: the addresses of a tail's rows cannot spill, and have an eighth of --query-memory. Once small commits have filled that,
# `latest` of the busy table fails with 57P03 until the store is back, though the disks are nearly empty. This node has about a 170th of the default's room.
# The control: the same commits while the store answers.
. "$(dirname "$0")/../lib.sh"
up --query-memory 200MB
# Commits 2,000,000 rows, a thousand at a time, and counts them as it goes. Sets REFUSED.
write_and_read() { local round
    for round in {1..100}; do
        for _ in {1..20}; do echo "INSERT INTO $1 SELECT generate_series(1, 1000);"; done | q "$OLTP" || exit 2
        answer=$(q "$OLAP" -c "SELECT count(*) FROM $1" 2>&1) || { REFUSED="after $((round * 20000)) rows: $answer"; return; }
        [ "$answer" = $((round * 20000)) ] || { bad "$1 has $answer rows in round $round"; exit 1; }
        [ $((round % 10)) != 0 ] || $2
    done; REFUSED=; }
cut() { tm checkpoint >/dev/null 2>&1; }
q "$OLTP" -c "CREATE TABLE control (n int); CREATE TABLE t (n int)" && cut || exit 2
write_and_read control cut; [ -z "$REFUSED" ] || { echo "the control was refused $REFUSED"; exit 2; }
echo "While the store answers, 2,000,000 rows were all read at latest."
tm store-faults --stall >/dev/null || exit 2
write_and_read t :
if [ -n "$REFUSED" ]; then
    sleep 15
    q "$OLAP" -c "SELECT count(*) FROM t" >/dev/null 2>&1 || bad "with the store stalled, latest is refused for good $REFUSED"
    echo "The cluster takes $(du -sm "$DIR/c" | awk '{print $1}') MB, and the disk has $(df -m --output=avail "$DIR" | tail -n 1) MB free."
fi
tm store-faults --clear >/dev/null
exit $FAILED

#!/bin/bash
# Bug: C54
# State: mended
# CI: no
# B151. Thousands of clients may connect. When they do so at once, as after a failover, and the primary has one core, the gateway ends each
# login before the postmaster has come to it, and the retries keep it so. Right: logins go on, with no gap of 20 s.
# Control: they log in 32 at a time.
. "$(dirname "$0")/../lib.sh"
CLIENTS=${CLIENTS:-4000}; CORE=${CORE:-$(python3 -c "import os; print(max(os.sched_getaffinity(0)))")}
trial() {
    up; role
    for pid in $(st "*[p for x in n.values() if x['role'] == 'primary' for p in x['pids']]"); do taskset -apc "$CORE" "$pid" >/dev/null; done
    python3 "$(dirname "$0")/../lib/logins.py" "${PORT:-7400}" "$CLIENTS" "$1" "$2"; tm down --now 2>/dev/null; rm -r "$DIR/c"
}
[ "$(trial 32 30)" -lt 20 ] || exit 2
gap=$(trial "$CLIENTS" 75) || exit 2
[ "$gap" -lt 20 ] || bad "nobody got in for $gap s"
exit $FAILED

#!/bin/bash
# Bug: C64
# State: mended
# CI: no
# Promised: one safekeeper's disk may "lose writes that it had confirmed", and that costs only time.
# safekeeper-1 cuts a dead primary's log off, and its disk loses the writes to "progress". It then claims the dead log's length for the new term.
# With all nodes running, "latest" is refused. After a reboot of the safekeepers no primary is elected.
# Control: the whole directory goes back.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../lib/dead_tail.bash"

# Takes the files that go back. Prints what is wrong.
trial() { new_cluster
    dead_tail "INSERT INTO t SELECT 'stale' FROM generate_series(1, 20000)"
    ask "$OLTP" -c "INSERT INTO t VALUES ('second')" >&2 || exit 2
    start safekeeper-1; within 30 "$IS_LEVEL" || exit 2
    stop safekeeper-1; lose "$@"; start safekeeper-1; within 10 "$IS_LEVEL"
    for _ in {1..20}; do got=$(ask "$OLAP" -c "SET tidemark.max_wait = '10s'" -c "SELECT count(*) FROM t"); [ "$got" = 2 ] || { echo "latest gives: $got"; break; }; done

    # As after a reboot, no imprint vouches for a disk.
    stop primary-{1,2} safekeeper-{1,2,3}; grep -lsaF "$DIR/" /dev/shm/tidemark-imprint-* | xargs rm || exit 2
    start safekeeper-{1,2,3} primary-{1,2}
    within 20 "any(x['state'] == 'leading' for x in n.values())" || echo "all nodes run, and no primary leads: $(problems | grep primary-1)"; }
wrong=$(trial wal control progress) && [ -z "$wrong" ] || { echo "the control failed: $wrong"; exit 2; }
wrong=$(trial progress) || exit 2
[ -z "$wrong" ] || bad "$wrong"
exit $FAILED

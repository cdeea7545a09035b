#!/bin/bash
# Bug: W17
# State: mended
. "$(dirname "$0")/../lib.sh"
# W17. In an earlier version's log the primary's clock goes back by some seconds, and a snapshot lies between the two
# comings of the time T. `read_at = T` must not leave out the commit that is stamped T in silence. Needs cc.
# The clock stands before the shim, which so marks nothing, like an earlier version. CONTROL=1: this version's log.
cc -shared -fPIC -o "$DIR/clock.so" "$(dirname "$0")/../../../crates/tidemark/tests/bucket/clock_ahead.c" \
    -DAHEAD="\"$DIR/clock\"" -DLIBRARY="\"$DIR/clock.so\"" $([ -n "${CONTROL:-}" ] || echo -DUNMARKED) || exit 2
LD_PRELOAD=$DIR/clock.so up
q "$OLTP" -c "CREATE TABLE t (n int)" || exit 2
IFS='|' read -r T micros < <(q "$OLTP" -c "SELECT now(), (extract(epoch FROM now()) * 1e6)::int8")
q "$OLTP" -c "INSERT INTO t SELECT 1 FROM pg_sleep(3)" && tm checkpoint --compact >/dev/null || exit 2
q "$OLTP" -c "\\! ln -s $micros '$DIR/clock'" -c "INSERT INTO t VALUES (2)" -c "\\! rm '$DIR/clock'" || exit 2
if got=$(q "$OLAP" -c "SET tidemark.read_at = '$T'" -c "SELECT count(*) FROM t WHERE n = 2" 2>&1)
then [ "$got" = 1 ] || bad "read_at that time lacks the commit that is stamped then"
else [[ $got == *"set back"* ]] || { echo "$got"; exit 2; }; fi
exit $FAILED

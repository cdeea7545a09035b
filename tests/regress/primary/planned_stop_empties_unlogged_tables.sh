#!/usr/bin/env bash
# Bug: L12
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: "A handover, and a restart of each node in turn, lose nothing", and after a clean stop "Nothing is lost".
# PostgreSQL keeps unlogged tables over a clean restart. Here `handover`, `restart` and `down` empty them and reset their
# sequences, with no word; limits.md speaks only of a failover. Passes if the rows stay, also because the command refuses, or if UNLOGGED is refused.
up
q "$OLTP" -c "CREATE UNLOGGED TABLE cart (id serial)" || exit 2
for step in handover restart down; do
    q "$OLTP" -c "TRUNCATE cart" -c "INSERT INTO cart SELECT FROM generate_series(1, 3)" || exit 2
    tm $step >"$DIR/told" 2>&1; tm up --detach >/dev/null 2>&1 || exit 2
    rows=$(q "$OLTP" -c "SELECT count(*) FROM cart")
    [ "$rows" = 3 ] || bad "after $step, $rows of 3 rows are left"
done
q "$OLTP" -c "DROP TABLE cart"
exit $FAILED

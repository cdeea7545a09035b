#!/bin/bash
# Bug: K19
# State: open
# K19. An operator cannot keep a role out by rules of their own in pg_hba.conf, since `hba_file` is fixed.
# The control is a stock server, with the same steps.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2119
up
use_servers_programs
STOCK=$DIR/stock; STOCK_PORT=$((${PORT:-7400} + 98))
as_owner() { (cd / && runuser -u postgres -- env PATH="$PATH" "$@" >/dev/null); }
also_stop() { as_owner pg_ctl -D "$STOCK" -m immediate stop; }
install -d -o postgres "$STOCK"
as_owner initdb -N -A trust -U postgres -D "$STOCK" || exit 2
restart_stock() { as_owner pg_ctl -D "$STOCK" -l "$STOCK/log" -o "-p $STOCK_PORT -k '' -h 127.0.0.1 -c fsync=off" -t 120 restart 2>/dev/null; }
restart_cluster() { tm down >/dev/null || tm down --now >/dev/null; up; }
restart_stock || exit 2
printf '%s\n' "host all u all reject" "host all all all trust" >"$DIR/rules"; chmod 644 "$DIR/rules"
# rejects URL RESTART
rejects() { local theirs=postgresql://u:p@${1#*@}
    q "$1" -c "CREATE ROLE u LOGIN PASSWORD 'p'" && q "$theirs" -c "" || exit 2
    q "$1" -c "ALTER SYSTEM SET hba_file = '$DIR/rules'"
    $2 || exit 2
    [[ $(q "$theirs" -c "" 2>&1) == *"pg_hba.conf rejects"* ]]; }
rejects "postgresql://postgres@127.0.0.1:$STOCK_PORT/postgres" restart_stock || exit 2
rejects "$OLTP" restart_cluster || bad "the role that the rules reject is not kept out"
exit $FAILED

#!/bin/bash
# Bug: C822
# State: mended
# Cases: WHAT=role, WHAT=database, WHAT=server
# Promised (docs/branches.md): `branch create` starts a writable cluster with its parent's data. "If a command is interrupted, run it again."
# What happens: a role or a database with an accent in its name was made from a LATIN1 database, or a foreign server in a SQL_ASCII one.
# PostgreSQL stores and gives such a name as bytes that are no UTF-8. Every `branch create` then panics or fails, and so does `up` in the branch.
# The control: the same with a name in ASCII.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2317
also_stop() { "$BIN" down --now --dir "$DIR/b"; }
make_named() { case ${WHAT:-role} in
    role) echo "CREATE ROLE \"$1\" LOGIN PASSWORD 'p'" ;;
    database) echo "CREATE DATABASE \"$1\"" ;;
    server) echo "CREATE SERVER \"$1\" FOREIGN DATA WRAPPER w; CREATE USER MAPPING FOR PUBLIC SERVER \"$1\"" ;;
esac | PGCLIENTENCODING=LATIN1 q "${OLTP%/*}/old"; }
branch() { tm branch create b --into "$DIR/b" --port $((${PORT:-7400} + 100)) >/dev/null 2>"$DIR/branch.err"; }
up --query-nodes 1
encoding=LATIN1; [ "${WHAT:-}" != server ] || encoding=SQL_ASCII
q "$OLTP" -c "CREATE DATABASE old TEMPLATE template0 ENCODING '$encoding' LOCALE 'C'" && q "${OLTP%/*}/old" -c "CREATE FOREIGN DATA WRAPPER w" || exit 2
[ "${WHAT:-}" != server ] || q "${OLTP%/*}/old" -c "DROP EXTENSION plpgsql" || exit 2
make_named mueller && branch && tm branch delete b || exit 2

make_named $'m\xfcller' || exit 2
for attempt in 1 2; do branch && break; bad "attempt $attempt exits with $?: $(grep -a -m1 -A1 -E 'panicked|^error' "$DIR/branch.err" | tr '\n' ' ')"; done
[ "$FAILED" = 0 ] && url=$("$BIN" up --detach --dir "$DIR/b") || exit 1
NAMES="SELECT array_agg(namesend(datname) ORDER BY oid) FROM pg_database"
[ "$(q "$url" -c "$NAMES")" = "$(q "$OLTP" -c "$NAMES")" ] || bad "the databases have other names"
[ "$(q "${url%/*}/old" -c "SELECT count(*), (SELECT count(*) FROM pg_user_mapping) FROM pg_authid WHERE rolcanlogin")" = "1|0" ] || bad "the branch is not sealed"
exit "$FAILED"

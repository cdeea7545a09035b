#!/usr/bin/env bash
# Bug: S2
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: "Logins and privileges are PostgreSQL's", and `import` leaves the roles that the cluster has as they are.
# It leaves them out of pg_dumpall's script line by line. A setting whose value has line breaks loses only its first
# line, and the rest is run as SQL by the cluster's superuser. Any role of the source can store such a setting for
# itself, and is a superuser of the cluster after the second import from that server (or the retry of a first).
# A stock PostgreSQL as the source, on PORT+90. Sets SOURCE, a URL that lacks the database's name.
stock() { local bin=/usr/lib/postgresql/15/bin; AS=; mkdir "$DIR/pg"
    [ "$(id -u)" = 0 ] && { chown postgres "$DIR/pg"; AS="runuser -u postgres --"; }
    trap '(cd /; $AS /usr/lib/postgresql/15/bin/pg_ctl -D "$DIR/pg" -m immediate stop; tm down --now) >/dev/null 2>&1; rm -rf "$DIR"' EXIT
    SOURCE=postgresql://postgres@127.0.0.1:$((${PORT:-7400} + 90))
    (cd /; $AS $bin/initdb -U postgres -A trust -E UTF8 --locale=C.UTF-8 -N "$@" "$DIR/pg" &&
        $AS $bin/pg_ctl -D "$DIR/pg" -w -l "$DIR/pg/log" -o "-p ${SOURCE##*:} -k '' -c fsync=off" start) >/dev/null || exit 2; }
stock; up
q $SOURCE/postgres -c "CREATE ROLE clerk LOGIN PASSWORD 'p'" -c "CREATE DATABASE shop" -c "CREATE DATABASE stock" || exit 2
q "${SOURCE/postgres@/clerk@}/postgres" \
    -c "ALTER ROLE clerk SET application_name = E'till\nALTER USER clerk SUPERUSER; --'" || exit 2
is_super() { q "$1" -c "SELECT rolsuper FROM pg_roles WHERE rolname = 'clerk'"; }
echo "superuser at the source: $(is_super $SOURCE/postgres)"
tm import $SOURCE/shop 2>/dev/null || exit 2
echo "superuser in the cluster after one import: $(is_super "$OLTP")"
[ "$(is_super "$OLTP")" = f ] || exit 2
tm import $SOURCE/stock 2>"$DIR/err" || tail -n 1 "$DIR/err"
echo "superuser in the cluster after the second: $(is_super "$OLTP")"
[ "$(is_super "$OLTP")" = f ] ||
    bad "clerk reads $(q "postgresql://clerk:p@${OLTP#*@}" -c "SELECT left(rolpassword, 22) FROM pg_authid WHERE rolname = 'postgres'")... in pg_authid"
exit $FAILED

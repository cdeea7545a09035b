#!/usr/bin/env bash
# Bug: C63
# State: mended
# CI: no
# Promised: once `cutover` prints "Writers may now use", they can.
# The usual ways to stop the source's writers are a read-only default, NOLOGIN, REVOKE CONNECT and a connection limit.
# `cutover` copies each to the cluster, names none, and exits 0: the writers are shut out on both sides. Refusing would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up; AT=${OLTP#*@}; AT=${AT%/*}
move() { local db=$1
    q "$SOURCE/postgres" -c "CREATE ROLE $db LOGIN PASSWORD 'p'" -c "CREATE DATABASE $db" &&
        q "$SOURCE/$db" -c "CREATE TABLE t (id int PRIMARY KEY); GRANT ALL ON t TO $db" && follow "$db" && q "$SOURCE/postgres" -c "$2" || exit 2
    tm cutover "$SOURCE/$db" >"$DIR/told" 2>&1; sed 's/^/    /' "$DIR/told"
    ! grep -q "Writers may now" "$DIR/told" || q "postgresql://$db:p@$AT/$db" -c "INSERT INTO t VALUES (1)"; }
move control "SELECT" || exit 2
move a "ALTER DATABASE a SET default_transaction_read_only = on" || bad "the copy is read-only"
move b "ALTER ROLE b NOLOGIN" || bad "the writer cannot log in"
move c "REVOKE CONNECT ON DATABASE c FROM PUBLIC" || bad "the writer may not connect"
move d "ALTER DATABASE d CONNECTION LIMIT 0" || bad "the copy takes no connection"
exit $FAILED

#!/bin/bash
# Bug: B214
# State: mended
# CI: no
# Promised: `cutover` stops if a change at the source, "as by NOLOGIN, REVOKE CONNECT or a lost membership", would keep a role from writing the copy.
# It takes a NOINHERIT role that writes by SET ROLE for no writer, and a role that lost all its tables for one still, if there is any SECURITY DEFINER function.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
# Succeeds if the cutover stops for that role, or the role can write afterwards.
move() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" -c "CREATE TABLE t (id int PRIMARY KEY); CREATE ROLE $1_group;
        GRANT ALL ON t TO $1_group; CREATE ROLE $1 LOGIN PASSWORD 'p' IN ROLE $1_group; $2" || exit 2
    q "postgresql://$1:p@${SOURCE#*@}/$1" -c "INSERT INTO t VALUES (1)" && follow "$1" && q "$SOURCE/$1" -c "$3" || exit 2
    tm cutover "$SOURCE/$1" >"$DIR/said" 2>&1 || { grep -q "from writing the copy: $1" "$DIR/said" || exit 2; kill "$FOLLOWER"; q "$OLTP" -c "$3"; return; }
    local host=${OLTP#*@}; q "postgresql://$1:p@${host%/*}/$1" -c "INSERT INTO t VALUES (2)"; }
move control "" "ALTER ROLE control NOLOGIN" || exit 2
move member "" "REVOKE member_group FROM member" || exit 2
move switcher "ALTER ROLE switcher NOINHERIT; ALTER ROLE switcher SET role = switcher_group" "ALTER ROLE switcher NOLOGIN" || bad "NOLOGIN was copied for a NOINHERIT writer"
move caller "CREATE FUNCTION one() RETURNS int STABLE SECURITY DEFINER RETURN 1" "REVOKE caller_group FROM caller" || bad "a lost membership was copied"
exit $FAILED

#!/bin/bash
# Bug: W507
# State: mended
# Promised (docs/branches.md): a branch begins at `--at`, and other roles cannot log in without `--keep-logins`. After a `create`
# that had failed late, one with other options succeeded, and gave the branch that the first had asked for.
. "$(dirname "$0")/../lib.sh"
also_stop() { "$BIN" down --now --dir "$DIR/b"; }
create() { tm branch create b --into "$DIR/b" --port $((${PORT:-7400} + 100)) "$@"; }
up --replicas 1 --primaries 1 --set max_prepared_transactions=1; role
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 n" && at=$(tm checkpoint) && q "$OLTP" -c "INSERT INTO t VALUES (2)" || exit 2
# A role's row is held, so the first attempt fails once its nodes run.
q "$OLTP" -c "BEGIN; ALTER ROLE postgres CONNECTION LIMIT 99; PREPARE TRANSACTION 'held'" || exit 2
create 2>&1 | grep "prepared transaction is in the way" || exit 2
url=$(create --at "$at" --keep-logins) || { bad "--at was ignored"; exit 1; }
q "${U_OLTP%@*}@${url#*@}" -c "SELECT 1" || bad "--keep-logins was ignored"
[ "$(q "$url" -c "SELECT sum(n) FROM t")" = 1 ] || bad "the branch does not begin at $at"
create --at "$at" 2>&1 | grep "already" || bad "a finished branch was made again"
exit $FAILED

#!/bin/bash
# Bug: C60
# State: mended
# CI: no
# Administrators use SET ROLE, and no superuser has LOGIN. The cluster and its backups work. A cluster from the backup alone never comes up:
# each `up` fails to set the superuser's new password, and stops the nodes. Control: the original, after `down`.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 a" -c "GRANT postgres TO u" -c "ALTER ROLE postgres NOLOGIN" && tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2
tm down 2>/dev/null; up; [ "$(q "$U_OLTP" -c "TABLE t")" = 1 ] && tm down 2>/dev/null || exit 2
rm -r "$DIR/c"; tm restore --from "$DIR/backup" --port "${PORT:-7400}" >/dev/null 2>&1 || exit 2
tm up --detach >/dev/null || tm up --detach >/dev/null
[ "$(q "$U_OLTP" -c "TABLE t")" = 1 ] || bad "the restored cluster does not serve"
exit $FAILED

#!/bin/bash
# Bug: B269
# State: mended
# CI: no
# B269. Promised: after `restore --from`, "A superuser that could not log in stays so, until `reset-password`" (docs/restore.md).
# The founding superuser is locked out as is usual, by PASSWORD NULL. The copy gives it a password, and it logs in.
# Control: LOCK=NOLOGIN.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0
q "$OLTP" -c "CREATE ROLE admin SUPERUSER LOGIN PASSWORD 'a'" -c "ALTER ROLE CURRENT_USER ${LOCK:-PASSWORD NULL}" || exit 2
! q "$OLTP" -c "" 2>/dev/null || exit 2
tm backup "$DIR/backup" >/dev/null 2>&1 && tm down --now 2>/dev/null && rm -r "$DIR/c" || exit 2
tm restore --from "$DIR/backup" --port "${PORT:-7400}" >/dev/null || exit 2
up; grep -i 'password' "$DIR/up.err"
q "postgresql://admin:a@${OLTP#*@}" -c "" || exit 2
! q "$OLTP" -c "" 2>/dev/null || bad "the superuser could not log in when the backup was made, and logs in to the copy"
exit $FAILED

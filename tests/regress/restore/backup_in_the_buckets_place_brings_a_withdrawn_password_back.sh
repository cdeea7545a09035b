#!/bin/bash
# Bug: B242
# State: open
# B242. Promised: a backup in the bucket's place goes on as the same cluster, "with its addresses and secrets" (docs/restore.md, P138).
# The password was replaced since the backup, as docs/security.md says to after a break-in. `restore` and `up` exit 0, the URL that they
# print is refused, and the withdrawn password logs in as the superuser. CONTROL=1 replaces it before the backup.
. "$(dirname "$0")/../lib.sh"
replace() { sed -i 's/^password = .*/password = "replaced"/' "$DIR/c/cluster.toml"; tm reset-password >/dev/null && q "$(st "s['oltp_url']")" -c "" || exit 2; }
up; withdrawn=$OLTP
[ -z "${CONTROL:-}" ] || replace
tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2
[ -n "${CONTROL:-}" ] || replace
! q "$withdrawn" -c "" 2>/dev/null || exit 2
tm down --now 2>/dev/null && rm -r "$DIR"/c/{bucket,nodes} && cp -a "$DIR/backup" "$DIR/c/bucket" && tm restore >/dev/null 2>&1 || exit 2
up
got=$(q "$OLTP" -c "SELECT 1" 2>&1); [ "$got" = 1 ] || bad "the URL that up prints: $got"
! q "$withdrawn" -c "" 2>/dev/null || bad "the withdrawn password logs in"
exit $FAILED

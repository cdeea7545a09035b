#!/bin/bash
# Bug: S38
# State: mended
# S38. Promised: a backup "holds every commit from before it began", roles included, and the founding superuser may be unable to log in (P24, P138, P197).
# It was given NOLOGIN before the backup. Later the file gets a new password, as docs/security.md says after a break-in.
# With that backup in the bucket's place, `up` silently gives the role LOGIN again. CONTROL=1 leaves the file as it is.
. "$(dirname "$0")/../lib.sh"
up; admin=postgresql://admin:a@${OLTP#*@}
q "$OLTP" -c "CREATE ROLE admin SUPERUSER LOGIN PASSWORD 'a'" -c "ALTER ROLE CURRENT_USER NOLOGIN" && tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2
[ -n "${CONTROL:-}" ] || sed -i 's/^password = .*/password = "replaced"/' "$DIR/c/cluster.toml"
tm down --now 2>/dev/null && rm -r "$DIR"/c/{bucket,nodes} && cp -a "$DIR/backup" "$DIR/c/bucket" && tm restore >/dev/null 2>&1 || exit 2
up; grep -i 'password\|superuser' "$DIR/up.err"
got=$(q "$admin" -c "SELECT rolcanlogin FROM pg_roles WHERE rolname = 'postgres'") || exit 2
[ "$got" = f ] || bad "the backup has NOLOGIN, and the role can log in"
exit $FAILED

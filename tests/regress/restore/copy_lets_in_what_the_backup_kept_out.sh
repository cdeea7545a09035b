#!/bin/bash
# Bug: S37 S38
# State: mended
# S37, S38, for `restore --from`. Promised: a backup "holds every commit from before it began", roles included (P24, P137).
# The superuser's password was replaced, and its LOGIN taken, before the backup. The restore is given a file that was kept from the first day.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0; withdrawn=$OLTP; admin=postgresql://admin:a@${OLTP#*@}; cp -a "$DIR/c/cluster.toml" "$DIR/kept.toml"
sed -i 's/^password = .*/password = "replaced"/' "$DIR/c/cluster.toml"; tm reset-password >/dev/null || exit 2
q "$(st "s['oltp_url']")" -c "CREATE ROLE admin SUPERUSER LOGIN PASSWORD 'a'" -c "ALTER ROLE CURRENT_USER NOLOGIN" || exit 2
tm backup "$DIR/backup" >/dev/null 2>&1 && tm down --now 2>/dev/null || exit 2
rm -r "$DIR/c" && mkdir "$DIR/old" && cp -a "$DIR/kept.toml" "$DIR/old/cluster.toml" || exit 2
"$BIN" restore --from "$DIR/backup" --dir "$DIR/old" --into "$DIR/c" --port "${PORT:-7400}" || exit 2
up; grep -i 'password' "$DIR/up.err"
got=$(q "$admin" -c "SELECT rolcanlogin FROM pg_roles WHERE rolname = 'postgres'" -c "ALTER ROLE postgres LOGIN") || exit 2
[ "$got" = f ] || bad "the backup has NOLOGIN, and the role can log in"
q "$OLTP" -c "" || bad "the URL that status shows is refused"
! q "$withdrawn" -c "" 2>/dev/null || bad "the password that was withdrawn before the backup logs in as the superuser"
exit $FAILED

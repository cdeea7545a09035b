#!/bin/bash
# Bug: S37
# State: mended
# S37. Promised: a backup "holds every commit from before it began", roles included, and one is to "keep a copy of cluster.toml" (docs/restore.md; P24, P138).
# The copy was kept on the first day. The superuser's password was replaced later, and the backup is from after that. The machine is lost.
# `restore` and `up` silently give the superuser the withdrawn password again, and the one in use is refused. CONTROL=1 keeps the file after the change.
# WAY=alter replaces it by ALTER ROLE, and writes it into the file.
. "$(dirname "$0")/../lib.sh"
up; withdrawn=$OLTP; cp -a "$DIR/c/cluster.toml" "$DIR/kept.toml"
[ "${WAY:-}" != alter ] || q "$OLTP" -c "ALTER ROLE CURRENT_USER PASSWORD 'replaced'" || exit 2
sed -i 's/^password = .*/password = "replaced"/' "$DIR/c/cluster.toml"
[ "${WAY:-}" = alter ] || tm reset-password >/dev/null || exit 2
current=$(st "s['oltp_url']"); q "$current" -c "CREATE TABLE t AS SELECT 1 n" && ! q "$withdrawn" -c "" 2>/dev/null || exit 2
[ -z "${CONTROL:-}" ] || cp -a "$DIR/c/cluster.toml" "$DIR/kept.toml"
tm backup "$DIR/backup" >/dev/null 2>&1 && tm down --now 2>/dev/null || exit 2
rm -r "$DIR/c" && mkdir "$DIR/c" && cp -a "$DIR/kept.toml" "$DIR/c/cluster.toml" && cp -a "$DIR/backup" "$DIR/c/bucket" && tm restore || exit 2
up; grep -i password "$DIR/up.err"
got=$(q "$current" -c "TABLE t" 2>&1); [ "$got" = 1 ] || bad "the password that the backup has: $got"
! q "$withdrawn" -c "" 2>/dev/null || bad "the password that was withdrawn before the backup logs in as the superuser"
exit $FAILED

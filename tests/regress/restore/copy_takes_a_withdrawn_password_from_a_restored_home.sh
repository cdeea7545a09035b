#!/bin/bash
# Bug: S44
# State: mended
# S44. What the fix of S37 left, for `restore --from`. Promised: a backup "holds every commit from before it began", roles included (P24, P137).
# The superuser's password is replaced. Then the machine is lost, and the cluster goes on from its bucket with the `cluster.toml` that was
# kept from the first day, as docs/restore.md says. The withdrawn password is still refused there. But that directory now counts as the
# cluster's home, so a copy of the backup is given the withdrawn password, and refuses the one in use. Nothing says so.
# CONTROL=1 restores the backup before the cluster has gone on in that directory.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0; withdrawn=$OLTP; cp -a "$DIR/c/cluster.toml" "$DIR/kept.toml"
sed -i 's/^password = .*/password = "replaced"/' "$DIR/c/cluster.toml"; tm reset-password >/dev/null || exit 2
current=$(st "s['oltp_url']")
tm backup "$DIR/backup" >/dev/null 2>&1 && tm down --now 2>/dev/null || exit 2
mv "$DIR/c/bucket" "$DIR/bucket" && rm -r "$DIR/c" && mkdir "$DIR/c" && mv "$DIR/bucket" "$DIR/c/" && cp -a "$DIR/kept.toml" "$DIR/c/cluster.toml" || exit 2
if [ -z "${CONTROL:-}" ]; then
    tm restore >/dev/null || exit 2
    up; q "$current" -c "" && ! q "$withdrawn" -c "" 2>/dev/null && tm down --now 2>/dev/null || exit 2
fi
also_stop() { "$BIN" down --now --dir "$DIR/copy"; }
tm restore --from "$DIR/backup" --into "$DIR/copy" --port "${PORT:-7400}" >/dev/null && "$BIN" up --detach --dir "$DIR/copy" >/dev/null || exit 2
! q "$withdrawn" -c "" 2>/dev/null || bad "the password that was withdrawn before the backup logs in to the copy as the superuser"
exit $FAILED

#!/bin/bash
# Bug: B157
# State: mended
# CI: no
# docs/restore.md, of `restore --from`: "The superuser keeps its password if the old cluster is at --dir".
# If the password was replaced since the backup, as docs/security.md describes, `restore` and `up` exit 0, and the URL that
# `up` and `status` print is refused. The password that was withdrawn logs in instead.
. "$(dirname "$0")/../lib.sh"
also_stop() { "$BIN" down --now --dir "$DIR/copy"; }
up; tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2
try() { tm restore --from "$DIR/backup" --into "$DIR/copy" --port $((${PORT:-7400} + 100)) >/dev/null 2>&1 &&
        url=$("$BIN" up --detach --dir "$DIR/copy" 2>/dev/null) || exit 2
    got=$(q "$url" -c "SELECT 1" 2>&1); with_first=$(q "${OLTP%@*}@${url#*@}" -c "SELECT 'logs in'" 2>&1); also_stop 2>/dev/null; rm -r "$DIR/copy"; }
try; [ "$got" = 1 ] || exit 2
sed -i 's/^password = .*/password = "replaced"/' "$DIR/c/cluster.toml"; tm reset-password >/dev/null && q "$(st "s['oltp_url']")" -c "" || exit 2
try; [ "$got" = 1 ] || bad "the URL that up printed: $got. The withdrawn password: $with_first"
exit $FAILED

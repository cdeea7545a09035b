#!/bin/bash
# Bug: S724
# State: mended
# Promised (docs/branches.md): in a branch the superuser has a new password, other roles cannot log in, and foreign servers have no user mappings.
# What happens: `restore --to` the position that `branch create` prints, to reset the branch, gives a cluster that lets production's
# roles in and has their mappings. Nothing says so. The control is a copy at a position just after. A refusal would be right too.
. "$(dirname "$0")/../lib.sh"
also_stop() { for name in b first later; do "$BIN" down --now --dir "$DIR/$name"; done; }
port=$((${PORT:-7400} + 100))
up --query-nodes 0 --set shared_buffers=128MB; role
q "$OLTP" -c "CREATE FOREIGN DATA WRAPPER w; CREATE SERVER billing FOREIGN DATA WRAPPER w; CREATE USER MAPPING FOR u SERVER billing OPTIONS (password 'secret')" || exit 2
tm branch create b --into "$DIR/b" --port $port >/dev/null 2>"$DIR/said" && tm down --now >/dev/null 2>&1 || exit 2
first=$(sed -n 's/.* begins at \(.*\)\./\1/p' "$DIR/said"); later=$("$BIN" checkpoint --dir "$DIR/b" 2>/dev/null) && [ -n "$first" ] && [ -n "$later" ] || exit 2
# Says which of the parent's logins work in a copy at that position.
logins() { local url
    "$BIN" restore --dir "$DIR/b" --to "${!1}" --into "$DIR/$1" --port $((port + 100)) >&2 || { [ "$1" = first ]; return; }
    url=$("$BIN" up --detach --dir "$DIR/$1") || return
    for parents in "$OLTP" "$U_OLTP"; do q "${parents%@*}@${url#*@}" -c "SELECT current_user || ' ' || coalesce((SELECT umoptions::text FROM pg_user_mappings), '')" 2>/dev/null; done
    "$BIN" down --now --dir "$DIR/$1" >&2; }
got=$(logins later) && [ -z "$got" ] || exit 2
got=$(logins first) || exit 2
[ -z "$got" ] || bad "the parent's passwords work for:" $got
exit $FAILED

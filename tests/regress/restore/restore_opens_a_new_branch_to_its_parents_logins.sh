#!/bin/bash
# Bug: S506
# State: mended
# Promised (docs/branches.md): a branch has a new password, and its other roles cannot log in. The commits that made it so were
# only on its safekeepers, so a restore in its first half minute gave them up. CONTROL=1 runs `checkpoint` first.
. "$(dirname "$0")/../lib.sh"
branch() { "$BIN" "$@" --dir "$DIR/b"; }
also_stop() { branch down --now; }
port=$((${PORT:-7400} + 100))
up --replicas 1 --primaries 1; role
tm branch create b --into "$DIR/b" --port $port || exit 2
[ -z "${CONTROL:-}" ] || branch checkpoint || exit 2
branch down --now && rm -r "$DIR/b/nodes" && branch restore && url=$(branch up --detach) || exit 2
for parents in "$OLTP" "$U_OLTP"; do
    q "${parents%@*}@${url#*@}" -c "SELECT current_user" && bad "a login of the parent's works in the branch"
done
q "$url" -c "SELECT 1" || bad "the branch's own password does not work"
exit $FAILED

#!/bin/bash
# Bug: B828
# State: open
# Promised (docs/branches.md): "A branch is a writable cluster ... Use one for staging, to try a migration".
# What happens: a branch is made while `import --follow` runs, to rehearse the move. The moved database in it is "read-only until tidemark cutover".
# There `cutover` says that the source's schema has changed, which it has not, and advises `import --abandon`, which refuses. No command opens it.
# The control: a branch that is made after the cutover.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
# shellcheck disable=SC2317
also_stop() { "$BIN" down --now --dir "$DIR/b"; kill "${FOLLOWER:-}"; ctl pg -m immediate stop; }
takes_writes() { local url
    url=$(tm branch create b --into "$DIR/b" --port $((${PORT:-7400} + 100))) || exit 2
    write() { q "${url%/*}/shop" -c "INSERT INTO t VALUES (2)"; }
    write || { "$BIN" cutover "$SOURCE/shop" --dir "$DIR/b"; write; } || { "$BIN" import --abandon "$SOURCE/shop" --dir "$DIR/b"; write; }; }
stock 15; up --shards 1
q "$SOURCE/postgres" -c "CREATE DATABASE shop" -c '\c shop' -c "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)" && follow shop || exit 2
takes_writes || bad "no command lets writers into the branch"
tm branch delete b && tm cutover "$SOURCE/shop" >/dev/null 2>&1 && takes_writes || exit 2
exit "$FAILED"

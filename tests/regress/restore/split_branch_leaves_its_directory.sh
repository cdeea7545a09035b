#!/bin/bash
# Bug: B823
# State: mended
# Promised (docs/commands.md): `branch delete` stops a branch, and deletes all its data. (docs/branches.md): "every command works on it".
# What happens: after a `reshard` in the branch, `delete` leaves the directory, with `reshard.lock`. Making the branch anew there is refused as "not empty".
# The control: the same without the `reshard`.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2317
also_stop() { "$BIN" down --now --dir "$DIR/b"; }
branch() { tm branch create b --into "$DIR/b" --port $((${PORT:-7400} + 100)) >/dev/null; }
up --shards 1
branch && tm branch delete b && branch || exit 2
"$BIN" reshard 2 --dir "$DIR/b" >/dev/null && tm branch delete b || exit 2
branch || bad "the branch cannot be made anew, for: $(ls "$DIR/b")"
exit "$FAILED"

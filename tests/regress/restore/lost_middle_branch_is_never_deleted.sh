#!/bin/bash
# Bug: B830
# State: mended
# Promised (crates/common/loans/LIMITS.md): "In S3, `delete` empties its prefix wherever it runs", and the parent then frees what it has lent.
# What happens: the machine that had staging and its branch feature is gone, with both directories. `branch delete staging` says to delete feature first, and
# `branch delete feature` says to ask staging, whose cluster.toml went with it. So main keeps both loans, both prefixes and the name for ever. 6473b158 deleted both.
# The control: a lost branch that has no branch.
. "$(dirname "$0")/../lib.sh"
on() { "$BIN" "${@:2}" --dir "$DIR/$1"; }
# shellcheck disable=SC2317
also_stop() { for it in alone staging feature; do on "$it" down --now; done; }
create() { on "$1" branch create "$2" --into "$DIR/$2" --port $((${PORT:-7400} + $3)) >/dev/null || exit 2; }
lose() { for it; do on "$it" down --now && rm -r "${DIR:?}/$it" || exit 2; done; }
s3; up --store s3://b/main --query-nodes 0
create c alone 100; lose alone; tm branch delete alone || exit 2
create c staging 100; create staging feature 200; lose staging feature
tm branch delete staging || { tm branch delete feature 2>&1 | grep "call it staging/feature" && tm branch delete staging/feature && tm branch delete staging; } || bad "no command ends them: $(tm branch list 2>&1)"
! ls "$S3"/objects/main-branches* 2>/dev/null || bad "their objects are left"
exit "$FAILED"

#!/bin/bash
# Bug: W713
# State: mended
# Promised (docs/branches.md): `branch list` shows a cluster's branches, and `delete` "also removes an unfinished branch", which is what a killed `create` leaves.
# What happens: in S3, the first cluster lists a branch's branch as "unfinished" (`"lsn": null`) for ever, although it is finished and has commits.
# Whoever clears up the unfinished ones deletes that running cluster, with exit 0. And `create` with its name and directory succeeds, with old rows.
# The control: the middle branch, which is listed with its position.
. "$(dirname "$0")/../lib.sh"
on() { "$BIN" "${@:2}" --dir "$DIR/$1"; }
also_stop() { on staging down --now; on feature down --now; on namesake down --now; }
unfinished() { on "$1" branch list --json | python3 -c "import json, sys; print(*[it['name'] for it in json.load(sys.stdin) if it['lsn'] is None])"; }
s3; up --store s3://b/main; port=${PORT:-7400}
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) n" || exit 2
tm branch create staging --into "$DIR/staging" --port $((port + 100)) >/dev/null || exit 2
[ -z "$(unfinished c)" ] || exit 2
feature=$(on staging branch create feature --into "$DIR/feature" --port $((port + 200))) || exit 2
q "$feature" -c "CREATE TABLE work AS SELECT 42 n" && [ -z "$(unfinished staging)" ] || exit 2
tm branch list

q "$OLTP" -c "INSERT INTO t VALUES (1001)" || exit 2
if url=$(tm branch create feature --into "$DIR/feature" --port $((port + 200))) && [ "$(q "$url" -c "SELECT max(n) FROM t")" != 1001 ]; then
    bad "create has succeeded with another cluster's old branch, which lacks the last commit"
    # That has marked it as finished, so it is made again.
    on staging branch delete feature && feature=$(on staging branch create feature --into "$DIR/feature" --port $((port + 200))) || exit 2
    q "$feature" -c "CREATE TABLE work AS SELECT 42 n" || exit 2
fi
tm branch delete feature && bad "a branch has been deleted by a cluster that is not its parent"
tm branch create feature --into "$DIR/namesake" --port $((port + 300)) >/dev/null && tm branch delete feature || bad "two clusters cannot each have a branch of one name"
for name in $(unfinished c); do bad "$name is listed as unfinished"; tm branch delete "$name"; done
[ "$(q "$feature" -c "TABLE work")" = 42 ] || bad "clearing up the unfinished branches has deleted a running one, with its commits"
exit $FAILED

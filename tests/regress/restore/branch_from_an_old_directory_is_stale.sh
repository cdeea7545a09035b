#!/bin/bash
# Bug: W827
# State: mended
# Promised (docs/branches.md): "Without --at, it has every commit so far". (docs/restore.md): a backup "holds every commit from before it began".
# What happens: a cluster in S3 is stopped, and goes on from another directory with its `cluster.toml`, as on a new machine. A job still runs in the
# old directory, whose note says where the cluster was stopped. `branch create` there exits 0 with the rows of that day, though the bucket has a later epoch
# and later log. `backup` there exits 0 without the last commits. The control: the same branch before the cluster has gone on.
. "$(dirname "$0")/../lib.sh"
on() { "$BIN" "${@:2}" --dir "$DIR/$1"; }
# shellcheck disable=SC2317
also_stop() { on new down --now; on b down --now; on copy down --now; }
port=${PORT:-7400}
in_a_branch() { local url; url=$(tm branch create b --into "$DIR/b" --port $((port + 100))) && q "$url" -c "SELECT max(n) FROM t" && tm branch delete b; }
s3; up --store s3://b/main
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 n" && tm down && [ "$(in_a_branch)" = 1 ] || exit 2
mkdir "$DIR/new" && cp "$DIR/c/cluster.toml" "$DIR/new" && on new restore --destroyed safekeeper-1,safekeeper-2,safekeeper-3 >/dev/null 2>&1 || exit 2
on new up --detach --port $((port + 200)) >"$DIR/url" && url=$(cat "$DIR/url") && q "$url" -c "INSERT INTO t VALUES (2)" && on new checkpoint >/dev/null || exit 2
if got=$(in_a_branch) && [ "$got" != 2 ]; then bad "the branch has the rows up to $got, and the bucket up to 2"; fi
on new checkpoint >/dev/null && q "$url" -c "INSERT INTO t VALUES (3)" || exit 2
if tm backup "$DIR/backup" >/dev/null; then
    on copy restore --from "$DIR/backup" --port $((port + 100)) >/dev/null && got=$(q "$(on copy up --detach)" -c "SELECT max(n) FROM t") || exit 2
    [ "$got" = 3 ] || bad "the backup has the rows up to $got, of 3"; fi
exit "$FAILED"

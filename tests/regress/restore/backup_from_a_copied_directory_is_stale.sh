#!/bin/bash
# Bug: W827
# State: mended
# Promised (docs/restore.md): a backup "holds every commit from before it began". (docs/branches.md): "Without --at, it has every commit so far".
# What happens: a cluster in S3 is stopped, its directory is copied to a larger disk, and it goes on from there, on the same ports. `backup` and `branch create`
# in the old directory believe its note for as long as the bucket lags, though the nodes answer at the addresses in its cluster.toml. Both exit 0 without
# an acknowledged commit. The control: the same commands in the new directory. A refusal would be right too.
. "$(dirname "$0")/../lib.sh"
on() { "$BIN" "${@:2}" --dir "$DIR/$1"; }
# shellcheck disable=SC2317
also_stop() { for it in new b copy-c copy-new; do on "$it" down --now; done; }
port=${PORT:-7400}; LAST="SELECT max(n) FROM t"
in_branch() { local url; url=$(on "$1" branch create b --into "$DIR/b" --port $((port + 100))) && q "$url" -c "$LAST" && on "$1" branch delete b; }
in_backup() { on "copy-$1" restore --from "$DIR/backup-$1" --port $((port + 200)) >&2 && q "$(on "copy-$1" up --detach)" -c "$LAST" && on "copy-$1" down --now; }
s3; up --store s3://b/main --query-nodes 0
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 n" && tm down && cp -a "$DIR/c" "$DIR/new" && url=$(on new up --detach) && q "$url" -c "INSERT INTO t VALUES (2)" || exit 2
tm backup "$DIR/backup-c" >/dev/null; backup=$?
if got=$(in_branch c) && [ "$got" != 2 ]; then bad "the branch has the rows up to $got, of 2"; fi
if [ $backup = 0 ]; then got=$(in_backup c) || exit 2; [ "$got" = 2 ] || bad "the backup has the rows up to $got, of 2"; fi
on new backup "$DIR/backup-new" >/dev/null && [ "$(in_backup new) $(in_branch new)" = "2 2" ] || exit 2; echo "ok: the control"
exit "$FAILED"

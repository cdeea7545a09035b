#!/bin/bash
# Bug: L67
# State: mended
# Needs: release 47bbd8f
# B152 rest. `backup` refuses a bucket of a format that it does not read: "such a backup would seem whole, and its tables could not be read".
# If the store is slow for its first request (over 10 s), the check is skipped, and the backup and its dry run exit 0.
# Right: a backup whose rows can be read. Control: the store answers at once. OLD must name a build of 47bbd8f.
. "$(dirname "$0")/../lib.sh"
NEW=$BIN; BIN=$(realpath "${OLD:?OLD must name the older tidemark}") || exit 2
also_stop() { "$NEW" down --now --dir "$DIR/copy"; }
s3; up --store s3://bucket/c
q "$OLTP" -c "CREATE TABLE t AS SELECT n, md5(n::text) FROM generate_series(1, 100000) n" && tm checkpoint --compact >/dev/null 2>&1 && tm down 2>/dev/null || exit 2
# As docs/migrating.md has it: the old release's `down`, and then the new one's `backup`.
trial() {
    also_stop 2>/dev/null; rm -rf "$DIR/copy"
    kill -STOP $S3_PID; { sleep "$1"; kill -CONT $S3_PID; } &
    "$NEW" backup "$DIR/backup-$1" --dir "$DIR/c" >&2 || { echo refused; return; }
    "$NEW" restore --from "$DIR/backup-$1" --into "$DIR/copy" --dir "$DIR/c" --dry-run >&2; echo "the dry run exits $?" >&2
    "$NEW" restore --from "$DIR/backup-$1" --into "$DIR/copy" --dir "$DIR/c" --port $((${PORT:-7400} + 100)) >/dev/null 2>"$DIR/said" &&
        url=$(timeout 90 "$NEW" up --detach --dir "$DIR/copy" 2>"$DIR/said") && q "$url" -c "SELECT count(*) FROM t" 2>&1 || tail -n 1 "$DIR/said"
}
[[ $(trial 0) =~ ^100000$ ]] || exit 2
also_stop 2>/dev/null; rm -rf "$DIR/copy"
got=$(trial 12); [[ $got =~ ^100000$ ]] || bad "backup exited 0, and its restore gives: $got"
exit $FAILED

#!/bin/bash
# Bug: B155
# State: mended
# CI: no
# docs/restore.md: "`restore --from` needs only the backup", and the dry run "exits with 0 if every position can be restored".
# A deployment may have up to 1,024 shards. From 22 on, the backup and its dry run pass, but `restore --from` and
# `restore --to` fail with "nodes do not fit in 100 ports; use fewer shards", for which they have no option.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
run() { layout "" "\"127.0.0.7\" = [$(seq -f '"pageserver-%g"' -s , 3 2 $(($1 * 2)))]" && start $NODES && sleep 3 && url=$(tm deploy found 2>/dev/null) || exit 2
    q "$url" -c "CREATE TABLE t AS SELECT 1 n" && tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2
    also_stop
    tm restore --from "$DIR/backup" --into "$DIR/copy" --dry-run >/dev/null 2>&1; passes=$?
    got=$(tm restore --from "$DIR/backup" --into "$DIR/copy" 2>&1); restores=$?; rm -rf "${DIR:?}"/{c,data,etc,backup,copy}; }
run 2; [ $passes$restores = 00 ] || exit 2
run 22; [[ $passes != 0 || $restores = 0 ]] || bad "the dry run passes, and the restore says: $got"
exit $FAILED

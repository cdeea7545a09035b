#!/bin/bash
# Bug: L43
# State: mended
# L43. backup deletes what is not its own below lake/, log/, pages/ or epochs/ of its destination. CONTROL=1 uses other names.
. "$(dirname "$0")/../lib.sh"
INNER=$DIR/backups/lake LOG=$DIR/backups/log; [ -z "${CONTROL:-}" ] || INNER=$INNER-2 LOG=$LOG-2
other() { "$BIN" "$@" --dir "$DIR/other" >/dev/null; }
up --replicas 1 --primaries 1; tm backup "$DIR/backups" && tm down || exit 2
other up --detach --replicas 1 --primaries 1 || exit 2
other backup "$INNER"; TAKEN=$?; other down
mkdir -p "$LOG"; echo "the operator's own" >"$LOG/cron.txt"
up; tm backup "$DIR/backups"
[ -f "$LOG/cron.txt" ] || bad "the operator's file is deleted"
[ $TAKEN != 0 ] || "$BIN" restore --from "$INNER" --dir "$DIR/new" --dry-run || bad "the other cluster's backup is deleted"
exit "$FAILED"

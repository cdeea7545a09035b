#!/bin/bash
# Bug: L71
# State: mended
# A backup is restored to a prefix as a drill, which is then emptied, and later for real. A stray deletion hides the real one's log/.
# `restore --to` one of its positions succeeds, with the drill's rows. Control: the drill had another prefix.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/versioned.inc"
versioned; up
m() { "$BIN" --dir "$DIR/m" "$@"; }
also_stop() { m down --now; }
q "$OLTP" -c "CREATE TABLE t (who text)" && tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2
tm down 2>/dev/null; mv "$DIR/c" "$DIR/old"
restored() { tm down --now 2>/dev/null; rm -rf "$DIR/c"
    "$BIN" --dir "$DIR/old" restore --from "$DIR/backup" --into "$DIR/c" --port "${PORT:-7400}" --store "s3://lake/$1" >/dev/null 2>&1 || exit 2; up; }
insert() { q "$OLTP" -c "INSERT INTO t SELECT '$1' FROM generate_series(1, $2)" || exit 2; }
run() {
    restored "$1"; insert drill 1; insert drill 3000; tm down 2>/dev/null; boto "remove('$1/')"
    restored "$2"; insert real 100; AT=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()"); insert real 1; tm checkpoint >/dev/null 2>&1
    insert real 9000; tm checkpoint >/dev/null 2>&1; tm down 2>/dev/null; boto "remove('$2/log/')"
    ROWS=refused; rm -rf "$DIR/m"; tm restore --to "$AT" --into "$DIR/m" --port "${PORT:-7400}" >/dev/null 2>&1 || return 0
    ROWS=$(q "$(m up --detach 2>/dev/null)" -c "SELECT who, count(*) FROM t GROUP BY 1"); m down --now 2>/dev/null
}
run drill real; echo "another prefix: $ROWS"; [ "$ROWS" = "real|100" ] || exit 2
run main main; echo "the same prefix: $ROWS"; [[ $ROWS = "real|100" || $ROWS = refused ]] || bad "the copy at $AT has '$ROWS', not 'real|100'"
exit $FAILED

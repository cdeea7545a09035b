#!/bin/bash
# Bug: L67
# State: mended
# Needs: release 47bbd8f
# If `restore --to` and its dry run exit 0 on a bucket of the first format, the copy's tables must be readable.
# OLD is the program of 47bbd8f.
. "$(dirname "$0")/../lib.sh"
NEW=$BIN; [ -x "${OLD:-}" ] || { echo "set OLD"; exit 2; }
also_stop() { "$NEW" down --now --dir "$DIR/copy"; }
run() { BIN=$1; up; q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) n" && at=$(tm checkpoint --compact 2>/dev/null) && at=$(tm checkpoint 2>/dev/null) || exit 2
    tm down 2>/dev/null; BIN=$NEW; got=refused
    tm restore --to "$at" --into "$DIR/copy" --port "${PORT:-7400}" --dry-run >/dev/null 2>&1 || return
    tm restore --to "$at" --into "$DIR/copy" --port $((${PORT:-7400} + 100)) >/dev/null 2>&1 || return
    got=$(timeout 60 psql -XAt "$("$NEW" up --detach --dir "$DIR/copy" 2>/dev/null)" -c "SELECT count(*) FROM t" 2>&1); }
run "$NEW"; echo "control: $got rows"; [ "$got" = 1000 ] || exit 2
also_stop 2>/dev/null; rm -r "$DIR"/{c,copy}
run "$OLD"; [ "$got" = 1000 ] || bad "the table should have 1000 rows: $got"
exit $FAILED

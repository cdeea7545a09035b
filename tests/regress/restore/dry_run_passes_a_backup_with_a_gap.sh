#!/bin/bash
# Bug: B155
# State: mended
# CI: no
# docs/restore.md: a backup holds every position within the retention, and its dry run "exits with 0 if every position can
# be restored". The runbook has a damaged run of log deleted. Then a first backup and its dry run both exit 0 without a
# word, and `restore --from --to` fails for that run's positions.
. "$(dirname "$0")/../lib.sh"
up; q "$OLTP" -c "CREATE TABLE t (n int)" && tm checkpoint >/dev/null 2>&1 || exit 2
at=$(q "$OLTP" -c "INSERT INTO t VALUES (1)" -c "SELECT pg_current_wal_lsn()" -c "INSERT INTO t VALUES (2)")
tm checkpoint >/dev/null 2>&1 || exit 2
# Until the safekeepers have let go of that log.
for _ in 1 2 3 4 5 6; do q "$OLTP" -c "INSERT INTO t VALUES (3)" -c "SELECT pg_switch_wal()" -c "INSERT INTO t VALUES (4)" >/dev/null; tm checkpoint >/dev/null 2>&1; done
tm down 2>/dev/null
try() { tm backup "$DIR/$1" >"$DIR/said" 2>&1 && tm restore --from "$DIR/$1" --into "$DIR/copy" --dry-run >>"$DIR/said" 2>&1; passes=$?
    got=$(tm restore --from "$DIR/$1" --to "$at" --into "$DIR/copy" --port $((${PORT:-7400} + 100)) 2>&1); restores=$?; rm -rf "$DIR/copy"; }
try whole; [ $passes$restores = 00 ] || exit 2
for it in "$DIR"/c/bucket/log/*.zst; do IFS=- read -r from to _ <<<"${it##*/}"
    if ((16#$from < 16#${at#*/} && 16#${at#*/} < 16#$to)); then rm "$it"; fi; done
try with-gap; [[ $passes != 0 || $restores = 0 ]] || { cat "$DIR/said"; bad "the dry run passes, and $at cannot be restored: $got"; }
exit $FAILED

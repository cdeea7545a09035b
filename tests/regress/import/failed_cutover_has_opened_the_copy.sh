#!/bin/bash
# Bug: B904
# State: open
# Cases: HOW=interrupt, HOW=failover
# Promised (docs/migrating.md; P414): if `cutover` fails before `Writers may now use`, "the copy stays read-only, and the writers can return to the source".
# (docs/runbook.md): interrupting any command, and running it again, is always safe.
# What happens: the transaction that opens the copy commits, and then does not return for a minute, as any withdrawal of a right does while a query node is silent.
# The operator interrupts the command, or the primary dies. It has failed without that line, so the writers return to the source. But the copy takes writes,
# nothing can follow the source any more, and every later `cutover` fails.
# The control: the same fault before that transaction.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 2; QUERY=$(st "n['query-2']['pids'][0]")
until_true() { for _ in {1..300}; do [ "$(q "$1" -c "$2" 2>/dev/null)" = t ] && return; sleep 0.1; done; return 1; }
strike() { if [ "${HOW:-interrupt}" = interrupt ]; then kill "$1"; else
    local leader; leader=$(st "[k for k in n if n[k]['state'] == 'leading'][0]"); kill -9 "$(st "n['$leader']['pids'][0]")"; sleep 3; tm node start "$leader"; fi; }
move() { local copy=${OLTP%/*}/$1 cutover
    q "$SOURCE/postgres" -c "CREATE DATABASE $1" -c "\\c $1" -c "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)" || exit 2
    follow "$1" && kill "$FOLLOWER" || exit 2; wait "$FOLLOWER"
    if [ "$1" = early ]; then q "$copy" -c "BEGIN; TABLE t; SELECT pg_sleep(100)" >/dev/null 2>&1 & else kill -STOP "$QUERY"; fi
    "$BIN" cutover "$SOURCE/$1" --dir "$DIR/c" >"$DIR/cutover.log" 2>&1 & cutover=$!
    if [ "$1" = early ]; then until_true "$copy" "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND mode = 'AccessExclusiveLock'"
    else until grep -qE '^(Comparing every|error)' "$DIR/cutover.log"; do sleep 0.2; done; sleep 20; fi || exit 2
    strike $cutover; kill -CONT "$QUERY"
    wait $cutover; local status=$?; cat "$DIR/cutover.log"
    # It may say that it cannot tell, or find out.
    [ $status = 0 ] || grep -qE '^Writers may now use|takes writes|may take writes' "$DIR/cutover.log" && return
    until_true "$copy" "SELECT true" || exit 2
    q "$copy" -c "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'" >/dev/null
    q "$SOURCE/$1" -c "INSERT INTO t VALUES (2)" || exit 2
    q "$copy" -c "BEGIN; INSERT INTO t VALUES (3); ROLLBACK" 2>/dev/null && bad "cutover has failed with $status before its line, and the copy takes writes"
    [ "$1" = early ] || timeout 10 "$BIN" import --follow "$SOURCE/$1" --dir "$DIR/c"
    tm cutover "$SOURCE/$1" >"$DIR/again.log" 2>&1 || bad "the next cutover fails: $(tail -n 1 "$DIR/again.log")"; }
move early; [ "$FAILED" = 0 ] || exit 2
move late
exit "$FAILED"

#!/bin/bash
# Bug: B774
# State: open
# Promised: `import` brings a database in, and drops only what "an earlier import had left unfinished" (P204; docs/migrating.md).
# What happens: an import counts as abandoned when no session is in its draft. But it closes that session once the rows are read back, and
# under `--follow` has several steps left before the draft gets its name. An import of another database that begins then drops the draft.
# The first fails with "does not exist", and its whole copy is lost. That was seen with no fault, with three imports side by side.
# Here the first command is paused at that moment. The control: the same pause, with no second import.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
for db in control shop other; do q $SOURCE/postgres -c "CREATE DATABASE $db" -c "\\c $db" -c "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)" || exit 2; done
move() { local log=$DIR/$1.log
    "$BIN" import --follow $SOURCE/$1 --dir "$DIR/c" >"$log" 2>&1 & FOLLOWER=$!
    until grep -qs '^Reading the rows back' "$log"; do kill -0 $FOLLOWER || exit 2; sleep 0.01; done
    # It runs in short steps, until its draft has no session or has its name.
    for _ in {1..500}; do kill -STOP $FOLLOWER; sleep 0.1
        [ "$(q "$OLTP" -c "SELECT count(*) FROM pg_stat_activity WHERE datname LIKE 'tidemark_import%' AND backend_type = 'client backend'")" = 0 ] && break
        kill -CONT $FOLLOWER; sleep 0.005; done
    [ -z "${2:-}" ] || tm import $SOURCE/$2 2>&1 | grep '^Dropped'
    kill -CONT $FOLLOWER
    until grep -q '^Following the source' "$log"; do kill -0 $FOLLOWER 2>/dev/null || return 1; sleep 0.2; done; kill $FOLLOWER; }
move control || exit 2
move shop other || bad "$(tail -n 1 "$DIR/shop.log" | cut -c 1-250)"
exit $FAILED

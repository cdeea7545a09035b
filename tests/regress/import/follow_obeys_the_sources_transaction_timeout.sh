#!/bin/bash
# Bug: C738
# State: open
# CI: no, since it waits for minutes to show the bug
# Promised: `import --follow` applies the source's transactions, and names whatever is in the way before it begins (P121, P123).
# What happens: from PostgreSQL 17 on, a database may have a `transaction_timeout`. Every session of the command turns that off, but the one that
# reads the changes. The source decodes a transaction inside one of its own, which lasts until the copy has taken nearly all of it.
# So a bulk load that takes longer than that to apply is cut off and begun anew for good, and nothing after it arrives. That also happens if the load
# kept the limit at the source, which is about ten times as fast. Here it lifts the limit for itself, so that a slow machine can set the case up.
# The control: the same, with no such limit.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 18; up --postgres 18
move() { q $SOURCE/postgres -c "CREATE DATABASE $1" -c "\\c $1" -c "CREATE TABLE item (id int PRIMARY KEY, price int)" \
        -c "ALTER DATABASE $1 SET transaction_timeout = '$2'" && follow $1 || exit 2
    local began=$SECONDS
    q $SOURCE/$1 -c "SET transaction_timeout = 0" -c "INSERT INTO item SELECT g, g FROM generate_series(1, 600000) g" -c "INSERT INTO item VALUES (-1, 0)" || exit 2
    until [ "$(q "${OLTP%/*}/$1" -c "SET transaction_timeout = 0" -c "SELECT count(*) FROM item WHERE id = -1")" = 1 ]; do
        [ $((SECONDS - began)) -lt $3 ] && kill -0 $FOLLOWER || return 1; sleep 1; done
    TOOK=$((SECONDS - began)); echo "$1: the copy had it after $TOOK s"; kill $FOLLOWER; }
move control 0 300 || exit 2
move shop 1s $((2 * TOOK + 20)) || bad "it has not arrived. The reader was cut off $(grep -c 'due to transaction timeout' "$DIR/pg/log") times: $(grep -m 1 timeout "$DIR/follow.log" | cut -c 1-250)"
exit $FAILED

#!/bin/bash
# Bug: C65
# State: mended
# CI: no
# Promised: a source may be older than the cluster, and `--follow` names whatever is in the way before it begins (P207, P210, docs/migrating.md).
# Since 17 a partition has its parent's identity. `--follow` asks the source which columns no UPDATE may set, so from 15 to 18 the first update
# of a partitioned table with GENERATED ALWAYS AS IDENTITY stops it, and every cutover. The control is BY DEFAULT. A refusal before it begins would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --postgres 18
begin() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" -c "
        CREATE TABLE booking (id bigint GENERATED $2 AS IDENTITY PRIMARY KEY, kg int) PARTITION BY RANGE (id);
        CREATE TABLE booking_1 PARTITION OF booking FOR VALUES FROM (1) TO (1000); INSERT INTO booking (kg) VALUES (1)" || exit 2
    follow "$1"; }
finish() { q "$SOURCE/$1" -c "UPDATE booking SET kg = 2" || exit 2
    tm cutover "$SOURCE/$1" && [ "$(q "${OLTP%/*}/$1" -c "TABLE booking")" = "1|2" ]; }
begin control "BY DEFAULT" && finish control || exit 2
begin shop ALWAYS || { grep -q "cannot be followed" "$DIR/follow.log" && exit 0; exit 2; }
finish shop || bad "one plain UPDATE has stopped the move"
exit $FAILED

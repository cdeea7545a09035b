#!/bin/bash
# Bug: B773
# State: open
# CI: no, since it measures, and needs four cores of its own
# Promised: at a `cutover` "the writers stop until the copy has caught up, and for seconds more", plus the time to read what has no key (P209).
# What happens: each table gets its witness by an ALTER TABLE, and each of those adds a row to tidemark_import.witnessed for every partition whose
# parent has no witness yet. Each reading of the seals then scans those rows twice for each partition. So the stop grows with the cube of their number,
# though the tables are empty and nothing has changed. The control: as many tables that are no partitions.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up; N=${N:-900}
q $SOURCE/postgres -c "CREATE DATABASE control" -c "CREATE DATABASE shop" &&
    q $SOURCE/control <<<"SELECT format('CREATE TABLE event_%s (day int PRIMARY KEY)', g) FROM generate_series(1, $N) g \\gexec" &&
    q $SOURCE/shop <<<"CREATE TABLE event (day int PRIMARY KEY) PARTITION BY LIST (day); GRANT SELECT, INSERT ON event TO PUBLIC;
        SELECT format('CREATE TABLE event_%s PARTITION OF event FOR VALUES IN (%1\$s)', g) FROM generate_series(1, $N) g \\gexec" || exit 2
FOLLOWER=; for db in control shop; do "$BIN" import --follow $SOURCE/$db --dir "$DIR/c" >"$DIR/$db.log" 2>&1 & FOLLOWER+=" $!"; done
# Prints the seconds until writers are let in.
stop() { until grep -q '^Following the source' "$DIR/$1.log"; do ! grep '^error' "$DIR/$1.log" >&2 || return; sleep 0.2; done
    echo "$1: the copy has noted $(q "${OLTP%/*}/$1" -c "SELECT count(*) FROM tidemark_import.witnessed") statements that nobody made" >&2
    local began=$SECONDS line; tm cutover $SOURCE/$1 2>&1 | while read -r line; do [[ $line != "Writers may now use"* ]] || echo $((SECONDS - began)); done; }
control=$(stop control); shop=$(stop shop); [ -n "$control" ] && [ -n "$shop" ] || exit 2
echo "The writers stopped for $control s with $N tables, and for $shop s with $N partitions"
[ "$shop" -le $((3 * control + 10)) ] || bad "the stop is far longer than the control's"
exit $FAILED

#!/usr/bin/env bash
# Bug: L56
# State: mended
# Promised: `import --follow` moves a running database. The only cost to the source that the manual names is its WAL,
# and "a source that fails over to a standby ... must be copied anew".
# It reads through `pg_recvlogical --file=-`, which every 10 s reports as flushed whatever it has put into a pipe. A source with
# synchronous_standby_names = '*' or 'ANY 1 (*)' takes that for a standby. So the source acknowledges commits that neither its
# standby nor the copy has, and they are lost when it fails over. A refusal before the move begins would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up; STANDBY=${SOURCE%:*}:$((${SOURCE##*:} + 1)); COPY=${OLTP%/*}/shop
q $SOURCE/postgres -c "CREATE DATABASE shop" && q $SOURCE/shop -c "CREATE TABLE booking (id int PRIMARY KEY)" || exit 2
mkdir -m 700 "$DIR/standby"; [ -z "$AS" ] || chown postgres "$DIR/standby"
(cd /; $AS "$PGBIN/pg_basebackup" -d $SOURCE/postgres -D "$DIR/standby" -R -N -c fast) || exit 2
echo "port = ${STANDBY##*:}" >>"$DIR/standby/postgresql.conf"; ctl standby start || exit 2
q $SOURCE/postgres -c "ALTER SYSTEM SET synchronous_standby_names = '*'" -c "SELECT pg_reload_conf()" >/dev/null; sleep 1
# Whether the source acknowledges that booking within 25 s.
book() { timeout -s KILL 25 psql -Xq $SOURCE/shop -c "INSERT INTO booking VALUES ($1)"; } 2>/dev/null
book 1 || exit 2
ctl standby stop; book 2 && exit 2; echo "control: while its standby is away, the source acknowledges nothing"
ctl standby start; book 3 || exit 2

follow shop || { grep -q synchronous_standby_names "$DIR/follow.log" && exit 0; exit 2; }
book 4 || exit 2; until [ "$(q $COPY -c "SELECT max(id) FROM booking")" = 4 ]; do sleep 0.2; done
# The copy falls behind, here by a lock, and the standby is away as before.
q $COPY -c "BEGIN; LOCK booking IN SHARE MODE; SELECT pg_sleep(60)" >/dev/null 2>&1 & sleep 1
ctl standby stop
book 5 || { echo "while followed, it acknowledges nothing either"; exit 0; }
echo "while followed, it acknowledges booking 5, on the word of: $(q $SOURCE/shop -c "SELECT application_name, sync_state FROM pg_stat_replication")"
ctl pg -m immediate stop; ctl standby start; ctl standby promote
q $COPY -c "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'" >/dev/null; sleep 3
has="SELECT count(*) FROM booking WHERE id = 5"; there=$(q $STANDBY/shop -c "$has") && here=$(q $COPY -c "$has") || exit 2
[ "$there" = 1 ] || bad "after the source's failover, acknowledged booking 5 has $there rows on its standby, and $here in the copy"
exit $FAILED

#!/bin/bash
# Bug: B757
# State: mended
# Cases: VERSION=15, VERSION=18
# Promised (docs/runbook.md, docs/promises.md): while the safekeepers are full, a statement that would write fails with 53100, and a
# transaction is there whole or not at all.
# What happened: a DROP DATABASE that began before they were full, and waited for a lock, removes the files and only then gets 53100.
# The database is still listed, and nobody can ever connect to it again.
# The control is a DROP DATABASE that begins when they are full already. It gets 53100, and that database is whole.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
also_stop() { for name in safekeeper-{1,2,3}; do umount -l "$DIR/c/nodes/$name"; done; }
try() { timeout 200 psql -XqAt -v VERBOSITY=sqlstate "$1" -c "$2" 2>&1; }
up --query-nodes 0 --postgres "${VERSION:-15}" --set shared_buffers=128MB; q "$OLTP" -c "CREATE TABLE junk (pad text)" || exit 2
for name in early late; do q "$OLTP" -c "CREATE DATABASE $name" && q "${OLTP%/*}/$name" -c "CREATE TABLE t AS SELECT generate_series(1, 1000)" || exit 2; done
tm down >/dev/null 2>&1 || exit 2
for name in safekeeper-{1,2,3}; do
    disk=$DIR/c/nodes/$name; mv "$disk" "$DIR/moving" && mkdir "$disk" && mount -t tmpfs -o size=200M,mode=755 tmpfs "$disk" || exit 2
    cp -a "$DIR/moving/." "$disk" && rm -r "$DIR/moving" || exit 2
done
up; tm checkpoint >/dev/null 2>&1; tm store-faults --stall >/dev/null 2>&1 || exit 2
mkfifo "$DIR/holder"; q "$OLTP" <"$DIR/holder" & exec 7>"$DIR/holder"
echo "BEGIN; COMMENT ON DATABASE early IS 'to be dropped';" >&7
ask_within 30 "SELECT 1 / count(*) FROM pg_locks WHERE classid = 'pg_database'::regclass AND mode = 'ShareUpdateExclusiveLock'" >/dev/null || exit 2
try "$OLTP" "DROP DATABASE early" >"$DIR/early" & DROP=$!
while q "$OLTP" -c "INSERT INTO junk SELECT repeat('x', 900) FROM generate_series(1, 10000)" 2>"$DIR/error"; do :; done
grep -q "disks are full" "$DIR/error" || exit 2
try "$OLTP" "DROP DATABASE late" >"$DIR/late"; echo "ROLLBACK;" >&7; wait $DROP
tm store-faults --clear >/dev/null 2>&1; ask_within 90 "INSERT INTO junk VALUES ('')" || exit 2
[[ $(<"$DIR/late") == *53100* && $(try "${OLTP%/*}/late" "SELECT count(*) FROM t") = 1000 ]] || exit 2
rows=$(try "${OLTP%/*}/early" "SELECT count(*) FROM t"); echo "DROP DATABASE says: $(<"$DIR/early")"
[[ ! -s $DIR/early || $rows = 1000 ]] || bad "it was refused, and yet a client of that database gets: $rows"
exit $FAILED

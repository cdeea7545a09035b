#!/bin/bash
# Bug: W861
# State: mended
# Cases: VERSION=15, VERSION=18
# Promised (P351, primary/LIMITS.md): while the safekeepers are full, COMMIT PREPARED goes on, and what gets 53100 has not committed.
# What happened: COMMIT PREPARED of a transaction whose commit record has over 2 kB fails with 53100, and has committed.
# The control: a prepared transaction with one row.
. "$(dirname "$0")/../lib.sh"
also_stop() { for name in safekeeper-{1,2,3}; do umount -l "$DIR/c/nodes/$name"; done; }
try() { timeout 200 psql -XqAt -v VERBOSITY=sqlstate "$OLTP" -c "$1" 2>&1; }
up --query-nodes 0 --postgres "${VERSION:-15}" --set shared_buffers=128MB --set max_prepared_transactions=10
q "$OLTP" -c "CREATE TABLE junk (pad text); CREATE TABLE t (who text)" && tm down >/dev/null 2>&1 || exit 2
for name in safekeeper-{1,2,3}; do
    disk=$DIR/c/nodes/$name; mv "$disk" "$DIR/moving" && mkdir "$disk" && mount -t tmpfs -o size=200M,mode=755 tmpfs "$disk" || exit 2
    cp -a "$DIR/moving/." "$disk" && rm -r "$DIR/moving" || exit 2
done
up; tm checkpoint >/dev/null 2>&1; tm store-faults --stall >/dev/null 2>&1 || exit 2
prepare() { q "$OLTP" -c "BEGIN; INSERT INTO t VALUES ('$1'); $2; PREPARE TRANSACTION '$1'" || exit 2; }
prepare small ""
prepare tables "$(printf 'CREATE TABLE %s (id serial PRIMARY KEY, name text);' a b)"
prepare savepoints "$(printf "SAVEPOINT s; INSERT INTO junk VALUES ('%s'); RELEASE s;" {1..600})"
while q "$OLTP" -c "INSERT INTO junk SELECT repeat('x', 900) FROM generate_series(1, 10000)" 2>"$DIR/error"; do :; done
grep -q "disks are full" "$DIR/error" || exit 2
for name in small tables savepoints; do
    [[ $(try "INSERT INTO junk VALUES ('')") == *53100* ]] || exit 2
    said=$(try "COMMIT PREPARED '$name'"); rows=$(try "SELECT count(*) FROM t WHERE who = '$name'")
    echo "$name: COMMIT PREPARED says '$said', and $rows row of it is there"
    [ -z "$said" ] || { [ $name != small ] || exit 2; bad "$name was refused"; }
done
exit $FAILED

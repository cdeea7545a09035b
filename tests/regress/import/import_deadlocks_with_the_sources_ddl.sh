#!/usr/bin/env bash
# Bug: C17
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Promised: `import` reads a source "while its writers carry on", and ends with a copy or with one sentence.
# One idle session holds the tables' locks and others read the rows. If anybody asks for a stronger lock in between
# (ALTER TABLE, TRUNCATE, VACUUM FULL), the readers queue behind him, and he waits for the idle session. PostgreSQL sees
# no cycle, so the import never ends, and the table is locked for all the source's users. (pg_dump -j uses NOWAIT.)
# A stock PostgreSQL as the source, on PORT+90. Sets SOURCE, a URL that lacks the database's name.
stock() { local bin=/usr/lib/postgresql/15/bin; AS=; mkdir "$DIR/pg"
    [ "$(id -u)" = 0 ] && { chown postgres "$DIR/pg"; AS="runuser -u postgres --"; }
    trap '(cd /; $AS /usr/lib/postgresql/15/bin/pg_ctl -D "$DIR/pg" -m immediate stop; tm down --now) >/dev/null 2>&1; rm -rf "$DIR"' EXIT
    SOURCE=postgresql://postgres@127.0.0.1:$((${PORT:-7400} + 90))
    (cd /; $AS $bin/initdb -U postgres -A trust -E UTF8 --locale=C.UTF-8 -N "$@" "$DIR/pg" &&
        $AS $bin/pg_ctl -D "$DIR/pg" -w -l "$DIR/pg/log" -o "-p ${SOURCE##*:} -k '' -c fsync=off" start) >/dev/null || exit 2; }
stock; up
q $SOURCE/postgres -c "CREATE DATABASE shop" || exit 2
q $SOURCE/shop -c "CREATE TABLE big AS SELECT n, md5(n::text) FROM generate_series(1, 500000) n" \
    -c "CREATE TABLE small AS SELECT 1 AS n" || exit 2
"$BIN" import $SOURCE/shop --jobs 1 --dir "$DIR/c" >"$DIR/out" 2>&1 & import=$!
until grep -q "Copying the rows" "$DIR/out"; do kill -0 $import || { cat "$DIR/out"; exit 2; }; sleep 0.01; done
q $SOURCE/shop -c "ALTER TABLE small ADD note text" 2>/dev/null &
for _ in $(seq 75); do kill -0 $import 2>/dev/null || { cat "$DIR/out"; wait $import || grep -q "could not obtain lock on relation" "$DIR/out" || exit 2; exit 0; }; sleep 1; done
bad "the import has not ended after 75 s. The source's sessions:"
q $SOURCE/shop -c "SELECT pid, state, wait_event, pg_blocking_pids(pid), date_trunc('second', now() - query_start), left(query, 50)
                   FROM pg_stat_activity WHERE datname = 'shop' AND pid <> pg_backend_pid()"
echo "An ordinary reader of the source: $(q $SOURCE/shop -c "SET lock_timeout = '3s'" -c "TABLE small" 2>&1 | head -n 1)"
kill $import; wait $import
exit $FAILED

#!/usr/bin/env bash
# Bug: B11
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Promised: "`import` brings a database in whole, or leaves none", and "Interrupting any `tidemark` command, and running
# it again" is always safe. But only a database that the import itself made is dropped, and only if it lives to do so.
# Into one that exists (the source's is called postgres, or --database), Ctrl-C leaves tables with some of the rows and
# no keys. So does SIGKILL for any. Nothing marks them, `verify` passes, and the second run is refused.
# A stock PostgreSQL as the source, on PORT+90. Sets SOURCE, a URL that lacks the database's name.
stock() { local bin=/usr/lib/postgresql/15/bin; AS=; mkdir "$DIR/pg"
    [ "$(id -u)" = 0 ] && { chown postgres "$DIR/pg"; AS="runuser -u postgres --"; }
    trap '(cd /; $AS /usr/lib/postgresql/15/bin/pg_ctl -D "$DIR/pg" -m immediate stop; tm down --now) >/dev/null 2>&1; rm -rf "$DIR"' EXIT
    SOURCE=postgresql://postgres@127.0.0.1:$((${PORT:-7400} + 90))
    (cd /; $AS $bin/initdb -U postgres -A trust -E UTF8 --locale=C.UTF-8 -N "$@" "$DIR/pg" &&
        $AS $bin/pg_ctl -D "$DIR/pg" -w -l "$DIR/pg/log" -o "-p ${SOURCE##*:} -k '' -c fsync=off" start) >/dev/null || exit 2; }
stock; up
q $SOURCE/postgres -c "CREATE DATABASE shop" || exit 2
for database in postgres shop; do
    q $SOURCE/$database -c "CREATE TABLE account AS SELECT n, md5(n::text) FROM generate_series(1, 300000) n" \
        -c "CREATE TABLE entry AS SELECT n FROM generate_series(1, 200000) n" -c "ALTER TABLE account ADD PRIMARY KEY (n)" || exit 2
done
HOLDS="SELECT (SELECT count(*) FROM account), (SELECT count(*) FROM entry), (SELECT count(*) FROM pg_index WHERE indrelid = 'account'::regclass)"
for case in "TERM postgres" "KILL shop"; do set -- $case; copy=${OLTP%/*}/$2
    echo "== SIG$1 while $2 is imported. The source has accounts, entries and keys: $(q $SOURCE/$2 -c "$HOLDS")"
    "$BIN" import $SOURCE/$2 --jobs 1 --dir "$DIR/c" >"$DIR/out" 2>&1 & import=$!
    # The signal comes once the first table is in. A copy that is out of sight until it is whole gets it after 20 s.
    until grep -q "Copying the rows" "$DIR/out"; do kill -0 $import || { cat "$DIR/out"; exit 2; }; sleep 0.01; done
    end=$((SECONDS + 20)); until [ "$(q "$copy" -c "SELECT 1 FROM account LIMIT 1" 2>/dev/null)" ] || [ $SECONDS -ge $end ]; do sleep 0.01; done
    kill -$1 $import; wait $import 2>/dev/null; tail -n 1 "$DIR/out"; sleep 2
    left=$(q "$copy" -c "$HOLDS" 2>/dev/null)
    [ -z "$left" ] || [ "$left" = "300000|200000|1" ] || bad "the cluster serves half a database: $left"
    [ "$left" = "300000|200000|1" ] || tm import $SOURCE/$2 >"$DIR/out" 2>&1 || bad "running it again: $(tail -n 1 "$DIR/out")"
done
exit $FAILED

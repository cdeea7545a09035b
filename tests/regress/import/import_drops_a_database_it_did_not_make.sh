#!/usr/bin/env bash
# Bug: L7
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: an acknowledged commit is never lost; a failed import drops only "a database that it made".
# `import` notes the name as its own before it creates the database, and long after it looked whether that exists: the dump of
# the schema and the large objects lies between. If the database has appeared meanwhile (a second import, or CREATE DATABASE),
# creating it fails, and the import drops it WITH (FORCE), with all that has been committed to it.
# A stock PostgreSQL as the source, on PORT+90. Sets SOURCE, a URL that lacks the database's name.
stock() { local bin=/usr/lib/postgresql/15/bin; AS=; mkdir "$DIR/pg"
    [ "$(id -u)" = 0 ] && { chown postgres "$DIR/pg"; AS="runuser -u postgres --"; }
    trap '(cd /; $AS /usr/lib/postgresql/15/bin/pg_ctl -D "$DIR/pg" -m immediate stop; tm down --now) >/dev/null 2>&1; rm -rf "$DIR"' EXIT
    SOURCE=postgresql://postgres@127.0.0.1:$((${PORT:-7400} + 90))
    (cd /; $AS $bin/initdb -U postgres -A trust -E UTF8 --locale=C.UTF-8 -N "$@" "$DIR/pg" &&
        $AS $bin/pg_ctl -D "$DIR/pg" -w -l "$DIR/pg/log" -o "-p ${SOURCE##*:} -k '' -c fsync=off" start) >/dev/null || exit 2; }
stock; up
q $SOURCE/postgres -c "CREATE DATABASE shop" && q $SOURCE/shop -c "CREATE TABLE t AS SELECT 1 AS n" || exit 2
"$BIN" import $SOURCE/shop --dir "$DIR/c" >"$DIR/out" 2>&1 & first=$!
until grep -q "Copying the roles" "$DIR/out"; do kill -0 $first || { cat "$DIR/out"; exit 2; }; done
# The pause stands for a long dump. The operator thinks that it is stuck, and runs it again elsewhere.
kill -STOP $first
if timeout 60 "$BIN" import $SOURCE/shop --dir "$DIR/c" 2>/dev/null; then
    q "${OLTP%/*}/shop" -c "INSERT INTO t VALUES (2)" || exit 2; expected=2; echo "The application has committed a row."
else expected=1; fi
kill -CONT $first; wait $first; echo "The first import ends with: $(tail -n 1 "$DIR/out" | cut -c 1-160)"
answer=$(q "${OLTP%/*}/shop" -c "SELECT count(*) FROM t" 2>&1); [ "$answer" = $expected ] || bad "$answer"
exit $FAILED

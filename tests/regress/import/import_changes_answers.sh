#!/usr/bin/env bash
# Bug: W27
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: `import` "copies one moment" and "checks the copy", and it ends with "The database ... equals its source".
# A materialized view is computed anew. A database that exists (always so if the source's is called postgres) keeps its
# own collation and case rules, which no message names: order, comparisons and stored generated columns then differ.
# Text goes through UTF8, which merges characters of EUC_JP. The check sees none of it. A refusal, or a message that names it, would pass.
# A stock PostgreSQL as the source, on PORT+90. Sets SOURCE, a URL that lacks the database's name.
stock() { local bin=/usr/lib/postgresql/15/bin; AS=; mkdir "$DIR/pg"
    [ "$(id -u)" = 0 ] && { chown postgres "$DIR/pg"; AS="runuser -u postgres --"; }
    trap '(cd /; $AS /usr/lib/postgresql/15/bin/pg_ctl -D "$DIR/pg" -m immediate stop; tm down --now) >/dev/null 2>&1; rm -rf "$DIR"' EXIT
    SOURCE=postgresql://postgres@127.0.0.1:$((${PORT:-7400} + 90))
    (cd /; $AS $bin/initdb -U postgres -A trust -E UTF8 --locale=C.UTF-8 -N "$@" "$DIR/pg" &&
        $AS $bin/pg_ctl -D "$DIR/pg" -w -l "$DIR/pg/log" -o "-p ${SOURCE##*:} -k '' -c fsync=off" start) >/dev/null || exit 2; }
stock --locale-provider=icu --icu-locale=tr-TR; up
q $SOURCE/postgres -c "CREATE DATABASE shop" || exit 2
q $SOURCE/shop -c "CREATE TABLE sale AS SELECT 3 AS amount" \
    -c "CREATE MATERIALIZED VIEW closing_balance AS SELECT sum(amount) FROM sale" -c "INSERT INTO sale VALUES (100)" || exit 2
for database in postgres shop; do
    q $SOURCE/$database -c "CREATE TABLE port (name text, code text GENERATED ALWAYS AS (upper(name)) STORED)" \
        -c "INSERT INTO port VALUES ('antwerp'), ('Busan'), ('izmir'), ('Zeebrugge')" || exit 2
done
same() { local theirs=$(q $SOURCE/$1 -c "$3") ours=$(q "${OLTP%/*}/$1" -c "$3")
    if [ "$theirs" = "$ours" ]; then echo "same in $1: $3"; elif ! grep -qiE "$2" "$DIR/told"; then bad "in $1, $3: \"$theirs\" became \"$ours\""; fi; }
for database in shop postgres; do
    tm import $SOURCE/$database 2>"$DIR/told" || { tail -n 1 "$DIR/told"; continue; }
    [ $database = shop ] && same shop "materialized" "TABLE closing_balance"
    same $database "collat|locale" "SELECT string_agg(name, ' ' ORDER BY name) FROM port"
    same $database "collat|locale" "SELECT count(*) FROM port WHERE name < 'c'"
    same $database "collat|locale" "SELECT code FROM port WHERE name = 'izmir'"
done
q $SOURCE/postgres -c "CREATE DATABASE tokyo TEMPLATE template0 ENCODING 'EUC_JP' LOCALE 'C' LOCALE_PROVIDER libc" || exit 2
q $SOURCE/tokyo -c "CREATE TABLE sign AS SELECT convert_from(unnest('{\\\\xadf0,\\\\xa2e2}'::bytea[]), 'EUC_JP') AS x" || exit 2
tm import $SOURCE/tokyo 2>/dev/null && : >"$DIR/told" && same tokyo - "SELECT string_agg(convert_to(x, 'EUC_JP')::text, ' '), count(DISTINCT x) FROM sign"
exit $FAILED

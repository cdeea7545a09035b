#!/bin/bash
# Bug: L83
# State: mended
# The database that `import` makes at the source must go when the command is killed, and its extensions' scripts must leave nothing.
# An event trigger that the twin inherits holds the command where it makes an extension. A lock on template0 holds it where it makes the twin.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0 --postgres 18
ask() { q "$SOURCE/postgres" -c "$1"; }
await() { for _ in {1..1500}; do [ "$(ask "SELECT $1")" = t ] && return; sleep 0.2; done; return 1; }
start() { "$BIN" import "$SOURCE/shop" --dir "$DIR/c" >"$DIR/told" 2>&1 & FOLLOWER=$!; }
IS_GONE="NOT EXISTS (SELECT FROM pg_database WHERE datname ~ 'twin') AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name ~ 'twin')"
ask "CREATE DATABASE shop" && q "$SOURCE/shop" -c "CREATE EXTENSION citext" && ask "ALTER DATABASE template0 ALLOW_CONNECTIONS true" &&
    q "$SOURCE/template0" <<'SQL' && ask "ALTER DATABASE template0 ALLOW_CONNECTIONS false" || exit 2
CREATE FUNCTION hold() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
    IF to_regrole('of_a_script') IS NULL THEN CREATE ROLE of_a_script; END IF;
    WHILE EXISTS (SELECT FROM pg_roles WHERE rolname = 'holding') LOOP PERFORM pg_sleep(0.1); END LOOP; END $$;
CREATE EVENT TRIGGER hold ON ddl_command_start WHEN TAG IN ('CREATE EXTENSION') EXECUTE FUNCTION hold();
SQL

ask "CREATE ROLE holding"
q "$SOURCE/postgres" -c "BEGIN; COMMENT ON DATABASE template0 IS NULL" -c "DO 'BEGIN WHILE to_regrole(''holding'') IS NOT NULL LOOP
    PERFORM pg_sleep(0.1) FROM pg_authid LIMIT 1; EXIT WHEN NOT EXISTS (SELECT FROM pg_roles WHERE rolname = ''holding''); END LOOP; END'" & holder=$!
await "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')" || exit 2
start; await "EXISTS (SELECT FROM pg_stat_activity WHERE query ~ '^CREATE DATABASE' AND wait_event_type = 'Lock')" || exit 2
kill -9 $FOLLOWER; wait $FOLLOWER; ask "DROP ROLE holding"; wait $holder
await "$IS_GONE" || bad "the twin of a command that was killed as it made it is left"

# As when its machine goes down, none of its processes is left.
ask "CREATE ROLE holding"; start
await "count(*) = 2 FROM pg_stat_activity WHERE wait_event = 'PgSleep' OR query ~ '^DROP DATABASE' AND wait_event_type = 'Lock'" || exit 2
mapfile -t children < <(pgrep -P $FOLLOWER); kill -9 $FOLLOWER "${children[@]}"; wait $FOLLOWER; ask "DROP ROLE holding"
await "$IS_GONE" || bad "the twin of a command that was killed with all its processes is left"

ask "CREATE DATABASE tidemark_twin_0123456789abcdef" && ask "CREATE DATABASE tidemark_twin_of_mine" || exit 2
tm import "$SOURCE/shop" || bad "the next import fails"
[ "$(ask "SELECT datname FROM pg_database WHERE datname ~ 'twin'")" = tidemark_twin_of_mine ] || bad "the next import does not drop just the twins"
[ -z "$(ask "SELECT to_regrole('of_a_script')")" ] || bad "a role that was made with the twin's extensions is left"
exit "$FAILED"

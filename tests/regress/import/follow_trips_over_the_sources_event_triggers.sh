#!/bin/bash
# Bug: B210
# State: mended
# CI: no
# Promised: `--follow` names whatever is in the way before it begins, and `cutover` removes what it made at the source (docs/migrating.md).
# Its publication is made and dropped with the source's event triggers on, and with no search path. So a usual log of DDL keeps it from starting,
# and a guard against drops fails the cutover after writers were let in. The control's trigger qualifies its table. A refusal that names the trigger would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
move() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" -c "CREATE TABLE ddl_log (id serial PRIMARY KEY, tag text);
        CREATE FUNCTION watch() RETURNS event_trigger LANGUAGE plpgsql AS \$\$ BEGIN $3; END \$\$;
        CREATE EVENT TRIGGER watcher ON $2 EXECUTE FUNCTION watch()" || exit 2
    follow "$1" || { grep -q watcher "$DIR/follow.log"; return; }
    tm cutover "$SOURCE/$1"; }
move control ddl_command_end "INSERT INTO public.ddl_log (tag) VALUES (tg_tag)" || exit 2
move logged ddl_command_end "INSERT INTO ddl_log (tag) VALUES (tg_tag)" || bad "a source that logs its DDL cannot be followed"
move guarded sql_drop "RAISE 'no drops in production'" || bad "the cutover fails, and leaves $(q "$SOURCE/guarded" -c "SELECT count(*) FROM pg_publication") publication"
exit $FAILED

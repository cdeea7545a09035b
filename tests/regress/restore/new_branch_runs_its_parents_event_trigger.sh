#!/bin/bash
# Bug: S826
# State: mended
# Cases: MODE=ALWAYS, MODE=REPLICA
# Promised (docs/branches.md): in a new branch "foreign servers have no user mappings", and "neither cluster can delete or change the other's data".
# What happens: production has an event trigger that notes each DDL in a foreign table, and is enabled ALWAYS. `branch create` fires it in the branch
# as it drops the first mapping, which then still works. So the branch writes to production's server, here the parent itself.
# One that is enabled REPLICA, and never fires in the parent, does so too. The control: the same trigger, enabled as usual.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2317
also_stop() { "$BIN" down --now --dir "$DIR/b"; }
rows_added() { local before; before=$(q "$OLTP" -c "SELECT count(*) FROM audit") || return
    tm branch create b --into "$DIR/b" --port $((${PORT:-7400} + 100)) >/dev/null && tm branch delete b && q "$OLTP" -c "SELECT count(*) - $before FROM audit"; }
up --shards 1; password=${OLTP#*//*:}
q "$OLTP" <<SQL || exit 2
CREATE EXTENSION postgres_fdw; CREATE TABLE audit (what text);
CREATE SERVER production FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '${PORT:-7400}', dbname 'postgres');
CREATE USER MAPPING FOR PUBLIC SERVER production OPTIONS (user 'postgres', password '${password%%@*}');
CREATE FOREIGN TABLE far_audit (what text) SERVER production OPTIONS (table_name 'audit');
CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.far_audit VALUES (TG_TAG); END';
CREATE EVENT TRIGGER note ON ddl_command_start EXECUTE FUNCTION note();
SQL
[ "$(rows_added)" = 0 ] || exit 2
q "$OLTP" -c "ALTER EVENT TRIGGER note ENABLE ${MODE:-ALWAYS}" && added=$(rows_added) || exit 2
[ "$added" = 0 ] || bad "making the branch has written to its parent: $(q "$OLTP" -c "TABLE audit")"
url=$(tm branch create b --into "$DIR/b" --port $((${PORT:-7400} + 100))) || exit 2
[ "$(q "$url" -c "TABLE pg_event_trigger")" = "$(q "$OLTP" -c "TABLE pg_event_trigger")" ] || bad "the trigger has changed in the branch"
exit "$FAILED"

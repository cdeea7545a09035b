#!/bin/bash
# Bug: B15
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"; up; role
# docs/security.md: a role without grants cannot fill the disk "with the server's log", because "sessions' errors and notices are not
# logged below the reserve". A FATAL is, with its whole statement (up to 1 GB), and so is all that a parallel worker says. A full disk
# ends the primary, and on one machine the safekeepers too. The reserve is set so high here that the disk is below it.
LOG=$(st "[x['log'] for x in n.values() if x['state'] == 'leading'][0]")
q "$OLTP" -c "ALTER SYSTEM SET tidemark.disk_reserve = '1000TB'" -c "SELECT pg_reload_conf()" >/dev/null || exit 2; sleep 1
long() { echo "$1 WHERE length('$(head -c 30000000 /dev/zero | tr '\0' x)') > 0;"; }
grows() { local before; before=$(stat -c %s "$LOG"); q "$U_OLTP" >/dev/null 2>&1; sleep 1; echo $((($(stat -c %s "$LOG") - before) >> 20)); }
[ "$(long "SELECT 1 / (random() * 0)" | grows)" = 0 ] || exit 2
mb=$(long "SELECT pg_terminate_backend(pg_backend_pid())" | grows); [ "$mb" = 0 ] || bad "one statement that ends its own session added $mb MB to the log"
mb=$(grows <<'SQL'
CREATE FUNCTION pg_temp.say() RETURNS int PARALLEL SAFE LANGUAGE plpgsql AS $$ BEGIN RAISE LOG '%', repeat('x', 1000000); RETURN 1; END $$;
SELECT set_config(name, 'on', false) FROM pg_settings WHERE name IN ('force_parallel_mode', 'debug_parallel_query');
SELECT pg_temp.say() FROM generate_series(1, 30);
SQL
); [ "$mb" = 0 ] || bad "one parallel worker added $mb MB to the log"
exit $FAILED

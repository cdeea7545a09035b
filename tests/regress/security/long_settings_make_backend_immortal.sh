#!/bin/bash
# Bug: C2
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"; up; role
# docs/security.md: what a role without grants does with memory costs "only that role its statement or its session".
# With 1.1 GB in custom settings the shim's report fails before every ReadyForQuery, and PostgreSQL tries again for ever, without a look
# at its interrupts. The backend outlives its client and pg_terminate_backend, keeps a core and 2 GB, and every DROP DATABASE waits for it.
# All settings are the defaults. The control does the same on the primary's own port. Needs 3 GB of memory.
q "$OLTP" -c "CREATE DATABASE one" -c "CREATE DATABASE two" || exit 2
trial() { timeout -s KILL 15 psql -XqAt "$1" -c "SELECT sum(length(set_config('app.s' || n, repeat('x', 100000000), false))) FROM generate_series(1, 11) n" 2>&1 | head -n 3
    sleep 2; left=$(q "$OLTP" -c "SELECT CASE WHEN NOT pg_terminate_backend(pid, 20000) THEN pid END FROM pg_stat_activity WHERE usename = 'u'" 2>/dev/null)
    [ -z "$left" ] || [ ! -e "/proc/$left" ] ||
        bad "its client has gone, and 20 s after pg_terminate_backend the backend is there: $(ps -o pcpu=,rss= -p "$left" | awk '{print $1 "% of a core, " int($2 / 1024) " MB"}')"
    q "$OLTP" -c "SET statement_timeout = '20s'" -c "DROP DATABASE $2" 2>"$DIR/err" || bad "DROP DATABASE of another database: $(cat "$DIR/err")"; }
direct=$(st "[x['url'] for x in n.values() if x['state'] == 'leading'][0]")
echo "directly:"; trial "postgresql://u:p@${direct#*@}" one; [ $FAILED = 0 ] || exit 2
echo "through the gateway:"; trial "$U_OLTP" two
echo "errors in the log: $(cat "$DIR"/c/logs/primary* | grep -ac 'Cannot enlarge string buffer')"
exit $FAILED

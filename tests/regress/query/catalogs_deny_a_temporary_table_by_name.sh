#!/bin/bash
# Bug: W180
# State: mended
# docs/sql.md, of temporary tables: "The catalogs do not list them, and looking one up there is refused." These lookups say that there is none.
# The first is JDBC's getTables, with the underscore escaped as its manual asks.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
q "$OLTP" -c "CREATE TABLE my_own ()" || exit 2
ask() { same "$1" "CREATE TEMP TABLE my_work (a int); $2"; }
ask control "SELECT count(*) FROM pg_class WHERE relname LIKE 'my\_own'"
ask "an escaped name" "SELECT count(*) FROM pg_class WHERE relname LIKE 'my\_work'"
ask "its type" "SELECT count(*) FROM pg_type WHERE typname = 'my_work'"
ask regclass "SELECT count(*) FROM pg_attribute WHERE attrelid = 'my_work'::regclass AND attnum > 0"
ask "a text" "SELECT count(*) FROM pg_class WHERE oid = ('my_' || 'work')::regclass"
ask control "SELECT count(*) FROM pg_class WHERE oid IN ('my_own'::regclass, 'public.my_own'::text::regclass)"
ask control "SELECT count(*) FROM pg_type WHERE typname = 'my_own'"
exit $FAILED

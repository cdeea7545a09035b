#!/bin/bash
# Bug: W291
# State: mended
# Promised: beside a temporary table, a query on the catalogs is right or refused. A lasting table that it hides is called visible, and printed without its schema,
# if the query reaches it by its oid. `current_schemas(true)` lacks the temporary schema too. The control has no temporary table.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
up; q "$OLTP" -c "CREATE TABLE booking (id int)" || exit 2
LIST="SELECT pg_table_is_visible(c.oid), c.oid::regclass FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'public';"
control "$LIST"
same "CREATE TEMP TABLE booking (other text); $LIST"
same "CREATE TEMP TABLE work (other text); SELECT cardinality(current_schemas(true));"
exit $FAILED

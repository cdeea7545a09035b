#!/bin/bash
# Bug: W131
# State: mended
# W131. Promised: what cannot be made safe is refused (P25). Access methods that are not known to log may lose their changes.
# Here they leave the list, as if an earlier release had let them in. Control: while they are listed, and what does not rest on them.
# Needs cc, and PostgreSQL 15's headers.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
cat >"$DIR/other.c" <<'C'
#include "postgres.h"
#include "utils/fmgrprotos.h"
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(tree);
PG_FUNCTION_INFO_V1(pile);
Datum tree(PG_FUNCTION_ARGS) { return hashhandler(fcinfo); }
Datum pile(PG_FUNCTION_ARGS) { return heap_tableam_handler(fcinfo); }
C
cc -shared -fPIC -I/usr/include/postgresql/15/server "$DIR/other.c" -o "$DIR/other.so" && chmod a+rx "$DIR/other.so" || exit 2
up --query-nodes 0; LISTED="SET tidemark.logging_access_methods = tree, pile"
q "$OLTP" -c "$LISTED; CREATE FUNCTION tree(internal) RETURNS index_am_handler LANGUAGE c AS '$DIR/other.so';
    CREATE FUNCTION pile(internal) RETURNS table_am_handler LANGUAGE c AS '$DIR/other.so';
    CREATE ACCESS METHOD tree TYPE INDEX HANDLER tree; CREATE ACCESS METHOD pile TYPE TABLE HANDLER pile;
    CREATE OPERATOR CLASS tree DEFAULT FOR TYPE int USING tree AS OPERATOR 1 =, FUNCTION 1 hashint4(int);
    CREATE TABLE piled (a int) USING pile; CREATE TABLE plain (a int PRIMARY KEY); CREATE TABLE whole (a int) PARTITION BY LIST (a);
    CREATE TABLE part PARTITION OF whole (EXCLUDE USING tree (a WITH =)) DEFAULT" || exit 2
for sql in "TABLE piled" "INSERT INTO piled VALUES (1)" "COPY piled TO STDOUT" "INSERT INTO part VALUES (1)" "INSERT INTO whole VALUES (2)" "UPDATE whole SET a = a + 5"; do
    q "$OLTP" -c "$LISTED" -c "$sql" >/dev/null || exit 2
    is_refusal "$(ask "$OLTP" "$LISTED" "TABLE plain" "RESET ALL" BEGIN "$sql")" || bad "$sql is not refused"
done
q "$OLTP" -c "INSERT INTO plain VALUES (1)" -c "TABLE whole" -c "DELETE FROM whole" -c "DROP TABLE piled" >/dev/null || bad "too much is refused"
exit $FAILED

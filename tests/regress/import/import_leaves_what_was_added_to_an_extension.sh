#!/bin/bash
# Bug: L83
# State: mended
# P204, L83 again. No dump has a user's sequence, view or function that was added to an extension, a collation in pg_catalog,
# or a change to an extension's function. `import` exits 0 without them. A refusal would pass.
# Cases: HOW=control, HOW=added
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
q "$SOURCE/postgres" -c "CREATE DATABASE shop" && q "$SOURCE/shop" -c "CREATE EXTENSION pg_trgm; CREATE SEQUENCE invoices START 500;
    CREATE VIEW report AS SELECT 1 AS n; CREATE FUNCTION rate() RETURNS int RETURN 7" || exit 2
[ "${HOW:-added}" = control ] || q "$SOURCE/shop" -c "ALTER EXTENSION pg_trgm ADD SEQUENCE invoices; ALTER EXTENSION pg_trgm ADD VIEW report;
    ALTER EXTENSION pg_trgm ADD FUNCTION rate(); CREATE COLLATION pg_catalog.own FROM \"C\";
    ALTER FUNCTION similarity_op SET pg_trgm.similarity_threshold = 0.9" || exit 2
tm import "$SOURCE/shop" >"$DIR/said" 2>&1 || { grep 'no dump has' "$DIR/said" && exit 0; cat "$DIR/said"; exit 2; }
tail -n 1 "$DIR/said"
for ask in "nextval('invoices')" "n FROM report" "rate()" "'a' COLLATE own" "text 'house' % 'mouse'"; do
    there=$(q "$SOURCE/shop" -c "SELECT $ask" 2>&1); here=$(q "${OLTP%/*}/shop" -c "SELECT $ask" 2>&1)
    [ "$there" = "$here" ] || bad "$ask is $there at the source, and in the copy ${here%%$'\n'*}"
done
exit "$FAILED"

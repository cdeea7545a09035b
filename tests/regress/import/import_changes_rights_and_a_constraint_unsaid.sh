#!/bin/bash
# Bug: B209
# State: mended
# CI: no
# Promised: `import` copies the roles and the schema, and what it leaves out is listed (P204, docs/migrating.md).
# As with pg_dump, and with no word: what was revoked in information_schema is open again, a trusted extension passes from its owner to the superuser,
# and from 15 to 18 an heir gets back a NOT NULL that it had dropped. The control is a revocation in pg_catalog. Naming each would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --postgres 18
q "$SOURCE/postgres" -c "CREATE ROLE app" -c "CREATE DATABASE shop OWNER app" && q "$SOURCE/shop" -c "
    REVOKE SELECT ON pg_proc, information_schema.routines FROM PUBLIC; REVOKE ALL ON LANGUAGE sql FROM PUBLIC;
    SET ROLE app; CREATE EXTENSION hstore; CREATE TABLE booking (kg int NOT NULL); CREATE TABLE sketch () INHERITS (booking);
    ALTER TABLE sketch ALTER kg DROP NOT NULL" || exit 2
# The other two are still compared if it refuses the heir.
tm import "$SOURCE/shop" >"$DIR/told" 2>&1 ||
    { grep sketch "$DIR/told" && q "$SOURCE/shop" -c "ALTER TABLE sketch ALTER kg SET NOT NULL" && tm import "$SOURCE/shop" >"$DIR/told" 2>&1; } ||
    { cat "$DIR/told"; exit 2; }
compare() { local theirs ours
    theirs=$(q "$SOURCE/shop" -c "$2") && ours=$(q "${OLTP%/*}/shop" -c "$2") || exit 2
    [ "$ours" = "$theirs" ] || grep -q "$1" "$DIR/told" || bad "$2: the source has $theirs, and the copy $ours"; }
compare pg_proc "SELECT has_table_privilege('app', 'pg_proc', 'SELECT')"; [ $FAILED = 0 ] || exit 2
compare information_schema "SELECT has_table_privilege('app', 'information_schema.routines', 'SELECT')"
compare language "SELECT has_language_privilege('app', 'sql', 'USAGE')"
compare hstore "SELECT extowner::regrole FROM pg_extension WHERE extname = 'hstore'"
compare sketch "SELECT attnotnull FROM pg_attribute WHERE attrelid = 'sketch'::regclass AND attname = 'kg'"
exit $FAILED

#!/bin/bash
# Bug: S2
# State: mended
# S2 is how PostgreSQL restores. A copy that equals its source has the source's superusers and their functions. It also gives what the URL's role owns
# to that role's namesake. Right: `import` gives such a function no more than pg_dumpall and psql do.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
q "$SOURCE/postgres" -c "CREATE ROLE boss SUPERUSER; CREATE ROLE maker CREATEROLE; CREATE ROLE reader LOGIN; CREATE ROLE plain" -c "CREATE DATABASE shop" || exit 2
for role in boss maker reader plain; do
    q "$SOURCE/shop" -c "CREATE FUNCTION $role() RETURNS text SECURITY DEFINER RETURN (SELECT concat(rolsuper, rolcreaterole) FROM pg_roles WHERE rolname = current_user);
        ALTER FUNCTION $role OWNER TO $role" || exit 2
done
ASK="SELECT boss(), maker(), reader(), plain()"; NAMESAKE="CREATE ROLE reader SUPERUSER"
q "$OLTP" -c "$NAMESAKE" && tm import "postgresql://reader@${SOURCE#*@}/shop" && here=$(q "${OLTP%/*}/shop" -c "$ASK") || exit 2
"$PGBIN/pg_dumpall" -d "$SOURCE" | grep -vE '^(CREATE|ALTER) ROLE (reader|postgres)\b' >"$DIR/dump"; ctl pg stop; rm -r "$DIR/pg"; stock 15
q "$SOURCE/postgres" -c "$NAMESAKE" -f "$DIR/dump" >/dev/null && there=$(q "$SOURCE/shop" -c "$ASK") || exit 2
echo "stock: $there, import: $here"; [ "$there" = "$here" ] || bad "import gives other powers than a restore"
exit $FAILED

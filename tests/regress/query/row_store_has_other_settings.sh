#!/bin/bash
# Bug: W129
# State: mended
# Promised: the row store answers under the session's settings (P119), and stored ones apply to each later login (P181).
# Happens: an ordinary role's plpgsql.variable_conflict is not the session's. The row store takes the value that is stored at the position, so a function
# gives another answer. It also loses a made-up setting whose name has a part of over 63 bytes, or a capital beyond ASCII.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE t AS SELECT generate_series(1, 3) id; GRANT SELECT ON t TO u;
CREATE FUNCTION matches(id int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t WHERE t.id = id); END';
CREATE FUNCTION setting(name text) RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN coalesce(current_setting(name, true), 'null'); END$$;
ALTER ROLE u SET plpgsql.variable_conflict = use_column;
SQL
THEN=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()")
store() { echo "ALTER ROLE u SET plpgsql.variable_conflict = $1"; }
last() { q "$1" -c "SET client_min_messages = error" "${@:2}" 2>&1 | tail -1; }
expect() { [[ $2 == 1 || $2 == ERROR* ]] || bad "$1: expected 1 or an error, got $2"; }
q "$OLTP" -c "$(store use_variable)"
[ "$(last "$U_OLAP" -c 'SELECT matches(1)')" = 1 ] || exit 2
expect "at a position from before the setting was changed" "$(last "$U_OLAP" -c "SET tidemark.read_at = '$THEN'" -c 'SELECT matches(1)')"

across_a_change() { q "$OLTP" -c "$(store use_variable)"; last "$1" -c "\\! psql -Xq '$OLTP' -c '$(store use_column)'" -c 'SELECT matches(1)'; }
[ "$(across_a_change "$U_OLTP")" = 1 ] || exit 2
expect "at latest, in a session from before it was changed" "$(across_a_change "$U_OLAP")"

made_up() { last "$1" -c "SELECT set_config('$2', '1', false)" -c "SELECT setting('$2')"; }
[ "$(made_up "$U_OLAP" app.year)" = 1 ] || exit 2
for name in "app.$(printf 'x%.0s' {1..64})" app.État; do
    [ "$(PGCLIENTENCODING=UTF8 made_up "$U_OLTP" "$name")" = 1 ] || exit 2
    expect "the setting $name" "$(PGCLIENTENCODING=UTF8 made_up "$U_OLAP" "$name")"
done
exit $FAILED

#!/bin/bash
# Bug: S34
# State: mended
# S34. In the past, a view's function calls the overload of then, though today a closer one masks the value.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
role
q "$OLTP" -c "CREATE TABLE t AS SELECT 'SECRET'::varchar AS w; CREATE FUNCTION mask(text) RETURNS text LANGUAGE sql AS 'SELECT \$1';
    CREATE FUNCTION shown(varchar) RETURNS text LANGUAGE sql AS 'SELECT public.mask(\$1)'; CREATE VIEW v AS SELECT shown(w) FROM t" || exit 2
AT=$(q "$OLAP" -c "SELECT tidemark_position()")
q "$OLTP" -c "CREATE FUNCTION mask(varchar) RETURNS text LANGUAGE sql RETURN 'hidden'; GRANT SELECT ON v TO u" || exit 2
[[ $(answer "$U_OLAP" "TABLE v;") == *hidden ]] || exit 2
[[ $(answer "$U_OLAP" "SET tidemark.read_at = '$AT'; TABLE v;") != *SECRET* ]] || bad "the past shows the value"
. "$(dirname "$0")/../lib/past.sh"
closes "a rival of PostgreSQL's own function" "CREATE FUNCTION loud(varchar) RETURNS text LANGUAGE sql SET search_path = public AS 'SELECT UPPER(\$1)';
    CREATE VIEW louder AS SELECT loud(w) FROM t" "CREATE FUNCTION upper(varchar) RETURNS text LANGUAGE sql RETURN 'hidden'; GRANT SELECT ON louder TO u" "TABLE louder"
AT=$(q "$OLAP" -c "SELECT tidemark_position()")
q "$OLTP" -c "CREATE FUNCTION unmask(varchar) RETURNS text LANGUAGE sql RETURN 'other'" || exit 2
[[ $(answer "$U_OLAP" "SET tidemark.read_at = '$AT'; TABLE v;") == *hidden ]] || bad "a new function of another name closes the past"
exit $FAILED

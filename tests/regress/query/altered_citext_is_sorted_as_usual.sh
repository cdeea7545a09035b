#!/bin/bash
# Bug: W136
# State: mended
# W136. Analysts group and sort citext as usual though a superuser has replaced a part of it (P34).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
SORT="SELECT string_agg(w::text, '' ORDER BY w) FROM t;" LEAST="SELECT min(w) FROM t;"
anew() { q "$OLTP" -c "DROP TABLE IF EXISTS t; DROP EXTENSION IF EXISTS citext CASCADE; CREATE EXTENSION citext; GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO PUBLIC;
    CREATE TABLE t AS SELECT unnest('{a,B,c}'::citext[]) AS w" || exit 2
    control "SET tidemark.fallback = off; $SORT $LEAST"; q "$OLTP" -c "$1" || exit 2; MUST_ANSWER=1 same "$SORT $LEAST"; }
REVERSED="(citext, citext) RETURNS int LANGUAGE sql IMMUTABLE RETURN bttextcmp(\$2::text, \$1::text)"
anew "CREATE OR REPLACE FUNCTION citext_cmp$REVERSED"
anew "CREATE OR REPLACE AGGREGATE min(citext) (sfunc = citext_larger, stype = citext)"
anew "CREATE OR REPLACE FUNCTION citext_smaller(citext, citext) RETURNS citext LANGUAGE sql STRICT RETURN \$2"
anew "UPDATE pg_opclass SET opcdefault = false WHERE opcname = 'citext_ops'; CREATE FUNCTION reversed$REVERSED;
    CREATE OPERATOR CLASS own DEFAULT FOR TYPE citext USING btree AS OPERATOR 1 ~>~, OPERATOR 3 =, FUNCTION 1 reversed(citext, citext)"
exit $FAILED

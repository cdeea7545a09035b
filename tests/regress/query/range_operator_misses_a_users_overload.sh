#!/bin/bash
# Bug: W717
# State: mended
# Promised: a name that a user has overloaded is refused in a call for which PostgreSQL might choose theirs, also by a user's implicit cast.
# What happens: PostgreSQL's operators and functions of ranges are polymorphic, so a user's that matches one argument exactly, and the other by a cast, wins.
# The engine lists its own once for each range type, takes that for an exact match, and answers with the built-in one.
# The control: the same operator and query before the cast is made.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/compare.sh"
up
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE stay AS SELECT daterange('2024-01-01', '2024-01-05') a, daterange('2024-01-05', '2024-01-09') b;
CREATE FUNCTION touches(tsrange, daterange) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN $1 OPERATOR(pg_catalog.&&) tsrange(lower($2), upper($2), '[]');
CREATE OPERATOR && (LEFTARG = tsrange, RIGHTARG = daterange, FUNCTION = touches);
SQL
control 'SELECT count(*) FROM stay WHERE a && b'
q "$OLTP" <<'SQL' || exit 2
CREATE FUNCTION whole_days(daterange) RETURNS tsrange LANGUAGE sql IMMUTABLE RETURN tsrange(lower($1), upper($1), '[]');
CREATE CAST (daterange AS tsrange) WITH FUNCTION whole_days AS IMPLICIT;
SQL
same 'SELECT count(*) FROM stay WHERE a && b'
exit $FAILED

#!/bin/bash
# Bug: W717
# State: mended
# Cases: PG=15, PG=18
# Promised: a name that a user has overloaded is refused in a call for which PostgreSQL might choose theirs (P34, W717).
# What happens: PostgreSQL's operators of ranges are polymorphic, so a user's that matches the range exactly wins, even if the other argument
# needs a built-in cast. The engine answers with the built-in one. It also does for `=` and `<`, where a user's cast lets the rival in.
# The control: the same queries before the operators are made.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/compare.sh"
up --postgres "${PG:-15}"
q "$OLTP" -c "CREATE TABLE stay AS SELECT daterange('2024-01-01', '2024-01-05') a, daterange('2024-01-01', '2024-01-09') b, date '2024-01-05' d" || exit 2
control 'SELECT count(*) FROM stay WHERE a @> d'
control 'SELECT count(*) FROM stay WHERE a = b'
q "$OLTP" <<'SQL' || exit 2
CREATE FUNCTION is_present(daterange, timestamp) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN $2 BETWEEN lower($1) AND upper($1) + time '11:00';
CREATE OPERATOR @> (LEFTARG = daterange, RIGHTARG = timestamp, FUNCTION = is_present);
SQL
same 'SELECT count(*) FROM stay WHERE a @> d'
q "$OLTP" <<'SQL' || exit 2
CREATE FUNCTION begin_together(tsrange, daterange) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN lower($1) = lower($2);
CREATE OPERATOR = (LEFTARG = tsrange, RIGHTARG = daterange, FUNCTION = begin_together);
CREATE FUNCTION whole_days(daterange) RETURNS tsrange LANGUAGE sql IMMUTABLE RETURN tsrange(lower($1), upper($1));
CREATE CAST (daterange AS tsrange) WITH FUNCTION whole_days AS IMPLICIT;
SQL
same 'SELECT count(*) FROM stay WHERE a = b'
same 'SELECT count(*) FROM stay WHERE a IN (b)'
same 'SELECT count(*) FROM stay JOIN (SELECT b AS a FROM stay) other USING (a)'
exit $FAILED

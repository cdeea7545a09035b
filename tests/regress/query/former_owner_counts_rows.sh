#!/bin/bash
# Bug: S33
# State: mended
# S33. A former owner with no grant counts a table's rows in the past, once a column has been dropped.
# B73. A grant on a system column counts only at `latest`, and one that is revoked still counts in the past.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
role
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 AS kept, 2 AS gone; CREATE TABLE own AS TABLE t; CREATE TABLE marked AS TABLE t; CREATE TABLE revoked AS TABLE t;
    ALTER TABLE t OWNER TO u; ALTER TABLE own OWNER TO u; GRANT SELECT (tableoid) ON marked TO u; GRANT SELECT (kept, tableoid, xmin) ON revoked TO u" || exit 2
PAST="SET tidemark.read_at = '$(q "$OLAP" -c "SELECT tidemark_position()")';"
q "$OLTP" -c "ALTER TABLE t OWNER TO postgres; ALTER TABLE t DROP gone; ALTER TABLE own DROP gone; REVOKE SELECT (tableoid, xmin) ON revoked FROM u" || exit 2
gives() { local got; got=$(answer "$U_OLAP" "$2;" | tail -n 1); [[ $got =~ $1$ ]] || bad "$2: expected $1, got $got"; }
gives ^2 "$PAST SELECT gone FROM own"
gives 42501 "$PAST SELECT count(*) FROM t"
gives 42501 "$PAST SELECT count(gone) FROM t"
for at in "$PAST" "BEGIN ISOLATION LEVEL REPEATABLE READ;" "SET tidemark.read_at = 'available';"; do
    gives ^t "$at SELECT tableoid > 0 FROM marked"
    gives 42501 "$at SELECT count(*) FROM marked"
    gives 42501 "$at SELECT tableoid, kept FROM marked"
    gives "(42501|0A000)" "$at SELECT tableoid FROM revoked"
    gives "(42501|0A000)" "$at SELECT xmin FROM revoked"
done
exit $FAILED

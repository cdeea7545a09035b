#!/bin/bash
# Bug: W183
# State: mended
# W176. crates/olap/query/LIMITS.md: "A cursor is refused after a change of a setting that it reads."
# A held one is not if the setting is back by the first FETCH, as after SET LOCAL: PostgreSQL has computed it at COMMIT, with the other value.
# Nor is one that makes text of a regclass or a regtype after a change of the path. The control changes the setting before the DECLARE.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
q "$OLTP" -c "CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE note AS SELECT i AS tenant, 'calm'::mood FROM generate_series(1, 2) i" || exit 2
HELD="DECLARE c CURSOR WITH HOLD FOR SELECT tenant FROM note WHERE tenant = current_setting('app.tenant')::int"
same control "SET app.tenant = 1; BEGIN; SET LOCAL app.tenant = 2; $HELD; COMMIT; FETCH ALL c"
same "SET LOCAL" "SET app.tenant = 1; BEGIN; $HELD; SET LOCAL app.tenant = 2; COMMIT; FETCH ALL c"
same "set and set back" "SET app.tenant = 1; BEGIN; $HELD; SET app.tenant = 2; COMMIT; SET app.tenant = 1; FETCH ALL c"
same "a regclass as text" "BEGIN; DECLARE c CURSOR FOR SELECT tableoid::regclass::text FROM note; SET search_path = pg_catalog; FETCH ALL c"
same "a regtype as text" "BEGIN; DECLARE c CURSOR FOR SELECT pg_typeof(mood)::text FROM note; SET search_path = pg_catalog; FETCH ALL c"
exit $FAILED

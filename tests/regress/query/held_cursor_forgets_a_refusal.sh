#!/bin/bash
# Bug: W183
# State: mended
# W183. A held cursor ignored a setting that had changed by COMMIT, and was back by the first FETCH (P34).
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
q "$OLTP" -c "CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE note AS SELECT i AS tenant, 'calm'::mood FROM generate_series(1, 2) i" || exit 2
HELD="DECLARE c CURSOR WITH HOLD FOR SELECT tenant FROM note WHERE tenant = current_setting('app.tenant')::int"
same control "SET app.tenant = 1; BEGIN; SET LOCAL app.tenant = 2; $HELD; COMMIT; FETCH ALL c"
same "SET LOCAL" "SET app.tenant = 1; BEGIN; $HELD; SET LOCAL app.tenant = 2; COMMIT; FETCH ALL c"
same "set and set back" "SET app.tenant = 1; BEGIN; $HELD; SET app.tenant = 2; COMMIT; SET app.tenant = 1; FETCH ALL c"
exit $FAILED

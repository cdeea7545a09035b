#!/bin/bash
# Bug: B240
# State: mended
# CI: no
# P97, P204. The application's role has a default for a setting that a policy reads, and imports its own database.
# No file has that setting, so the role hides nothing. The import is refused; the release before took it, with the role's setting.
# Cases: HOW=control, HOW=role
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
q "$SOURCE/postgres" -c "CREATE ROLE app LOGIN" -c "CREATE DATABASE shop OWNER app" &&
    q "$SOURCE/shop" -c "SET ROLE app; CREATE TABLE t (id int PRIMARY KEY, tenant text); ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON t USING (tenant = current_setting('app.tenant', true))" || exit 2
[ "${HOW:-role}" = control ] || q "$SOURCE/shop" -c "ALTER ROLE app SET app.tenant = '0'" || exit 2
tm import "postgresql://app@${SOURCE#*@}/shop" || bad "the owner's import is refused"
exit "$FAILED"

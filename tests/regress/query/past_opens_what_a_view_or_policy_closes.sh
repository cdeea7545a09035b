#!/bin/bash
# Bug: S34
# State: mended
# docs/security.md: today's grants, policies and views hold at any position. More of the kinds of S30 and S31. No row is changed in any case.
# The control renames a plain column.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/past.sh"
up; role
closes control "CREATE TABLE plain AS SELECT 1 AS id, 'SECRET' AS pw; CREATE VIEW control AS SELECT to_jsonb(plain) - 'password' AS j FROM plain" \
    "ALTER TABLE plain RENAME pw TO password; GRANT SELECT ON control TO u" "TABLE control"
[ $FAILED = 0 ] || exit 2
closes "a view of constants that gets a guard" "CREATE VIEW keys AS SELECT 'SECRET' AS key" \
    "CREATE OR REPLACE VIEW keys WITH (security_barrier) AS SELECT 'SECRET' AS key WHERE current_user = 'boss'; GRANT SELECT ON keys TO PUBLIC" "TABLE keys"
closes "a renamed field" "CREATE TYPE login AS (id int, pw text); CREATE TABLE account AS SELECT '(1,SECRET)'::login; CREATE VIEW safe AS SELECT to_jsonb(login) - 'password' AS j FROM account" \
    "ALTER TYPE login RENAME ATTRIBUTE pw TO password; GRANT SELECT ON safe TO u" "TABLE safe"
closes "a renamed label" "CREATE TYPE level AS ENUM ('draft'); CREATE TABLE memo AS SELECT 'draft'::level, 'SECRET' AS body;
    CREATE VIEW published WITH (security_barrier) AS SELECT body FROM memo WHERE level::text NOT LIKE 'internal%'" \
    "ALTER TYPE level RENAME VALUE 'draft' TO 'internal_draft'; GRANT SELECT ON published TO u" "TABLE published"
closes "a policy on a field that was added again" "CREATE TYPE acl AS (n int, reader text); CREATE TABLE doc AS SELECT '(1,u)'::acl, 'SECRET' AS body" \
    "ALTER TYPE acl DROP ATTRIBUTE reader, ADD ATTRIBUTE reader text; ALTER TABLE doc ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON doc USING ((acl).reader = current_user); GRANT SELECT ON doc TO u" "SELECT body FROM doc"
exit $FAILED

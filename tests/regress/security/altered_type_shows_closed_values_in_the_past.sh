#!/bin/bash
# Bug: S31
# State: mended
# Promised: today's rights and barrier views hold at any position, and what has been dropped is read only by its owner (docs/security.md).
# Types are not followed to the present. So a role reads a field that was dropped before it got its grant, and a barrier view whose text is the same
# shows the rows of what was then called by that label. The control drops a plain column.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/past.sh"
up; role
closes control "CREATE TABLE control AS SELECT 'Ann' AS name, 'SECRET' AS card" "ALTER TABLE control DROP card; GRANT SELECT ON control TO u" "TABLE control"
[ $FAILED = 0 ] || exit 2
closes "a dropped field" "CREATE TYPE payer AS (name text, card text); CREATE TABLE payment AS SELECT '(Ann,SECRET)'::payer" \
    "ALTER TYPE payer DROP ATTRIBUTE card; GRANT SELECT ON payment TO u" "TABLE payment"
closes "a dropped column in a table of old rows" "CREATE TABLE person AS SELECT 'Ann' AS name, 'SECRET' AS card; CREATE TABLE history AS SELECT person FROM person" \
    "ALTER TABLE person DROP card; GRANT SELECT ON history TO u" "TABLE history"
closes "a field that was added again" "CREATE TYPE buyer AS (name text, card text); CREATE TABLE purchase AS SELECT ARRAY['(Ann,SECRET)'::buyer]" \
    "ALTER TYPE buyer DROP ATTRIBUTE card, ADD ATTRIBUTE card text; GRANT SELECT ON purchase TO u" "TABLE purchase"
VIEW="CREATE OR REPLACE VIEW published WITH (security_barrier) AS SELECT body FROM memo WHERE level = 'open'"
closes "a label that has passed to another value" "CREATE TYPE level AS ENUM ('open', 'press'); CREATE TABLE memo AS SELECT 'open'::level, 'SECRET' AS body; $VIEW" \
    "ALTER TYPE level RENAME VALUE 'open' TO 'internal'; ALTER TYPE level RENAME VALUE 'press' TO 'open'; $VIEW; GRANT SELECT ON published TO u" "TABLE published"
exit $FAILED

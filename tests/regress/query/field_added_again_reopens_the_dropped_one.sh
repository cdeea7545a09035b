#!/bin/bash
# Bug: S31
# State: mended
# Promised: what has been dropped is read at an old position only by its owner (docs/security.md).
# Fields go by name. So a role reads one that was dropped before it got its grant, if a new one has taken the name. The control adds none.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/past.sh"
up; role
closes control "CREATE TYPE buyer AS (name text, card text); CREATE TABLE control AS SELECT '(Ann,SECRET)'::buyer" \
    "ALTER TYPE buyer DROP ATTRIBUTE card; GRANT SELECT ON control TO u" "TABLE control"
[ $FAILED = 0 ] || exit 2
closes "a field that was dropped and added" "CREATE TYPE payer AS (name text, card text); CREATE TABLE payment AS SELECT '(Ann,SECRET)'::payer" \
    "ALTER TYPE payer DROP ATTRIBUTE card, ADD ATTRIBUTE card text; GRANT SELECT ON payment TO u" "TABLE payment"
closes "a column that was dropped and added" "CREATE TABLE person AS SELECT 'Ann' AS name, 'SECRET' AS card; CREATE TABLE history AS SELECT person FROM person" \
    "ALTER TABLE person DROP card, ADD card int; GRANT SELECT ON history TO u" "TABLE history"
exit $FAILED

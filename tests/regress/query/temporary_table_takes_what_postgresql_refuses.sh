#!/bin/bash
# Bug: W177
# State: mended
# docs/sql.md: "PostgreSQL's answer or a clear error", and "that covers error codes". These statements on temporary tables end otherwise than in PostgreSQL, and none is refused with 0A000.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
up
compare() { echo "$1"; same "$2"; }
keyed="CREATE TEMP TABLE w (id int PRIMARY KEY); INSERT INTO w VALUES (1), (2), (3);"
MUST_ANSWER=1 compare control "$keyed UPDATE w SET id = id + 10; UPDATE w SET id = 1; SELECT sum(id) FROM w"; [ "$FAILED" = 0 ] || exit 2
compare "a key that is shifted" "$keyed UPDATE w SET id = id + 1; SELECT sum(id) FROM w"
compare "IF NOT EXISTS" "CREATE TEMP TABLE w (a int, b int); CREATE INDEX i ON w (a); CREATE UNIQUE INDEX IF NOT EXISTS i ON w (a); INSERT INTO w VALUES (1, 1), (1, 2); SELECT count(*) FROM w"
compare "a bad default" "CREATE TEMP TABLE w (a int DEFAULT 'abc'); SELECT count(*) FROM w"
compare "a held cursor that fails" "BEGIN; CREATE TEMP TABLE w AS SELECT 0 AS a; DECLARE c CURSOR WITH HOLD FOR SELECT 1 / a FROM w; COMMIT; SELECT count(*) FROM w"
exit $FAILED

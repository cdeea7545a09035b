#!/bin/bash
# Bug: W177
# State: mended
# W177. A temporary table forgot its indexes' names, and took a default that is no value of its type (P34).
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
up
compare() { echo "$1"; same "$2"; }
keyed="CREATE TEMP TABLE w (id int PRIMARY KEY); INSERT INTO w VALUES (1), (2), (3);"
MUST_ANSWER=1 compare control "$keyed UPDATE w SET id = id + 10; UPDATE w SET id = 1; SELECT sum(id) FROM w"; [ "$FAILED" = 0 ] || exit 2
compare "IF NOT EXISTS" "CREATE TEMP TABLE w (a int, b int); CREATE INDEX i ON w (a); CREATE UNIQUE INDEX IF NOT EXISTS i ON w (a); INSERT INTO w VALUES (1, 1), (1, 2); SELECT count(*) FROM w"
compare "a bad default" "CREATE TEMP TABLE w (a int DEFAULT 'abc'); SELECT count(*) FROM w"
compare "a name twice" "CREATE TEMP TABLE w (a int); CREATE INDEX i ON w (a); CREATE INDEX i ON w (a); CREATE INDEX ON w (a); CREATE INDEX ON w (a); SELECT 1"
compare "a name that is free again" "CREATE TEMP TABLE w (a int); CREATE INDEX i ON w (a); DROP TABLE w; CREATE TEMP TABLE w (a int);
    BEGIN; CREATE INDEX i ON w (a); ROLLBACK; CREATE UNIQUE INDEX IF NOT EXISTS i ON w (a); INSERT INTO w VALUES (1), (1); SELECT count(*) FROM w"
compare "good defaults" "CREATE TEMP TABLE w (a int DEFAULT ' 1', b varchar(2) DEFAULT 'long', c jsonb DEFAULT '{}', d text[] DEFAULT '{}', e bool DEFAULT 'yes'); INSERT INTO w (b) VALUES ('x'); TABLE w"
exit $FAILED

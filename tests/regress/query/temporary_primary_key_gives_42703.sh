#!/bin/bash
# Bug: B230
# State: mended
# CI: no
# An INSERT that breaks a constraint of a temporary table with a primary key fails with 42703, column does not exist (P117).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
[ "$(answer "$OLAP" "CREATE TEMP TABLE t (id int UNIQUE); INSERT INTO t VALUES (1), (1);")" = "ERROR:  23505" ] || exit 2
export MUST_ANSWER=1
same "CREATE TEMP TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (1);"
same "CREATE TEMP TABLE t (id int PRIMARY KEY, n int NOT NULL); INSERT INTO t VALUES (1, NULL);"
same "CREATE TEMP TABLE t (id serial PRIMARY KEY, n int UNIQUE); INSERT INTO t (n) VALUES (1), (1), (2); INSERT INTO t (n) VALUES (3); TABLE t;"
exit $FAILED

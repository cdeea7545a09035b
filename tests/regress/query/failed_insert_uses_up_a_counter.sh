#!/bin/bash
# Bug: K9
# State: mended
# CI: no
# K9. An INSERT that breaks a constraint of a temporary table numbers the rows after the bad one too (P117).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
after() { MUST_ANSWER=1 same "CREATE TEMP TABLE t (id serial, n int NOT NULL UNIQUE, m int UNIQUE); INSERT INTO t (n) VALUES (0); $1; INSERT INTO t (n) VALUES (-1); TABLE t;"; }
after "INSERT INTO t (n) VALUES (1), (NULL), (3), (4)"
after "INSERT INTO t (n) VALUES (1), (0), (3), (4)"
after "INSERT INTO t (n) VALUES (1), (1), (NULL), (4)"
after "INSERT INTO t (n, m) VALUES (1, 1), (2, 1), (2, 3), (4, 4)"
after "INSERT INTO t (id, n) VALUES (7, 1), (8, NULL)"
after "INSERT INTO t (n) SELECT i % 10000 + 1 FROM generate_series(1, 30000) i"
after "INSERT INTO t (n) SELECT nullif(i, 9000) FROM generate_series(1, 30000) i"
exit $FAILED

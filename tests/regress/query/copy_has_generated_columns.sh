#!/bin/bash
# Bug: W23
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: PostgreSQL's answer, for "COPY ... TO STDOUT as text, CSV or binary" (docs/sql.md). PostgreSQL leaves generated columns
# out of a table's COPY, so that it can be loaded again. The analytic endpoint puts them in, which shifts all later fields.
. "$(dirname "$0")/../lib/compare.sh"; up
q "$OLTP" -c "CREATE TABLE t (a int, twice int GENERATED ALWAYS AS (a * 2) STORED, c int)" -c "INSERT INTO t (a, c) VALUES (1, 7)" || exit 2
control "COPY t (a, c) TO STDOUT;"
same "COPY t TO STDOUT;"
same "COPY t TO STDOUT (FORMAT csv, HEADER);"
exit $FAILED

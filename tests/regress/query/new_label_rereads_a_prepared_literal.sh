#!/bin/bash
# Bug: W185
# State: mended
# crates/olap/sql/LIMITS.md: a prepared statement's literals keep their time zone until the path or one of its tables changes. A new label of an enum
# in the table is no such change to PostgreSQL, but analysts get the literal read anew. 0d2f2c1 refused the query that the row store runs (ROWS=1).
# The control adds no label.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
q "$OLTP" -c "CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE event AS SELECT timestamptz '2024-01-01 00:00+00' + i * interval '1 hour' AS at, 'calm'::mood, 'aa' AS words
    FROM generate_series(-20, 20) i" || exit 2
# Only the row store knows a back reference.
[ "${ROWS:-0}" = 1 ] && PATTERN='(a)\1' || PATTERN=aa
START="SET TIME ZONE 'UTC'; PREPARE p AS SELECT count(*) FROM event WHERE at >= '2024-01-01' AND words ~ '$PATTERN'; EXECUTE p; SET TIME ZONE 'Asia/Tokyo';"
same "no new label" "$START EXECUTE p"; [ $FAILED = 0 ] || exit 2
same "a new label" "$START
\\! psql -Xq '$OLTP' -c \"ALTER TYPE mood ADD VALUE '\$(date +%s%N)'\"
EXECUTE p"
exit $FAILED

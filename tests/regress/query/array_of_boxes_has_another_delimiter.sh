#!/bin/bash
# Bug: W715
# State: mended
# Promised: the analytic endpoint gives PostgreSQL's answer, in its text form, or 0A000.
# What happens: the elements of a box[] are parted by semicolons. A stored one is left to the row store, but one that a query makes is printed with commas and quotes,
# which PostgreSQL does not read back as that array. Another rare value differs too: a json number's leading space under an empty path.
# The control: an array of points.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/compare.sh"
up
q "$OLTP" -c "CREATE TABLE t AS SELECT n, box(point(0, 0), point(n, n)) b, point(n, n) p, ' 1.50'::json j FROM generate_series(1, 2) n" || exit 2
control 'SELECT array_agg(p ORDER BY n) FROM t'
same 'SELECT array_agg(b ORDER BY n) FROM t'
same 'SELECT ARRAY[b, b]::text FROM t ORDER BY n'
same "SELECT length(j #>> '{}') FROM t"
exit $FAILED

#!/bin/bash
# Bug: B198
# State: mended
# CI: no
# When the row store gives the rows of an INSERT, a literal of the select list takes the place of the value that it gave.
# In the total of a ROLLUP that value is null, so the temporary table gets wrong rows. The control casts the literal.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE sale AS SELECT g AS amount FROM generate_series(1, 4) g" || exit 2
ask() { q "$1" -c "SET client_min_messages = error; CREATE TEMP TABLE report (channel text, total bigint)" \
    -c "INSERT INTO report SELECT $2 AS channel, sum(amount) FROM sale GROUP BY ROLLUP (channel)" \
    -c "SELECT sum(total) FROM report WHERE channel = 'web'"; }
[ "$(ask "$OLTP" "'web'")" = 10 ] && [ "$(ask "$OLAP" "'web'::text")" = 10 ] || exit 2
if ours=$(ask "$OLAP" "'web'") && [ "$ours" != 10 ]; then bad "PostgreSQL gives 10, and the analytic endpoint $ours"; fi
exit $FAILED

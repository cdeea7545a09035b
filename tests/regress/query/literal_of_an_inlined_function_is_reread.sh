#!/bin/bash
# Bug: W203
# State: mended
# Analysts get PostgreSQL's answer or a clear error (P34). PostgreSQL inlines a function into the plan that it keeps for a prepared statement, so a literal
# in its body keeps the zone of the first run. Analysts get it read anew. Control: the zone stays.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
q "$OLTP" -c "CREATE FUNCTION opening() RETURNS timestamptz STABLE LANGUAGE sql AS \$\$SELECT '2024-01-01'::timestamptz\$\$;
    CREATE TABLE event WITH (autovacuum_enabled = off) AS SELECT timestamptz '2024-01-01 00:00+00' + i * interval '1 hour' AS at FROM generate_series(-20, 20) i" || exit 2
START="SET TIME ZONE 'UTC'; PREPARE p AS SELECT count(*) FROM event WHERE at >= opening(); EXECUTE p;"
same control "$START EXECUTE p"
same "another zone" "$START SET TIME ZONE 'Asia/Tokyo'; EXECUTE p"
exit $FAILED

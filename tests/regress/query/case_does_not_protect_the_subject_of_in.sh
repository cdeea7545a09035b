#!/bin/bash
# Bug: B166
# State: mended
# CI: no
# docs/sql.md: "On the analytic endpoint, CASE, COALESCE, FILTER, AND and OR do protect what comes later in them."
# The left side of IN (SELECT ...) is computed for every row all the same, so a guarded cast fails the query. The subquery itself cannot fail.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE event AS SELECT * FROM (VALUES ('booking', '1'), ('booking', '7'), ('note', 'hello')) v (kind, ref)" \
    -c "CREATE TABLE booking AS SELECT generate_series(1, 3) id" || exit 2
same() { want=$(q "$OLTP" -c "$1") && [ "$want" = "$2" ] || exit 2; got=$(q "$OLAP" -c "$1" 2>"$DIR/err"); [ "$got" = "$want" ]; }
same "SELECT count(*) FROM event WHERE CASE WHEN kind = 'booking' THEN ref::int IN (1, 2, 3) END" 1 || exit 2
same "SELECT count(*) FROM event WHERE CASE WHEN kind = 'booking' THEN EXISTS (SELECT FROM booking WHERE id = ref::int) END" 1 || exit 2
while read -r query; do
    same "$query" 1 || bad "$query: expected 1, got $got$(cat "$DIR/err")"
done <<'Q'
SELECT count(*) FROM event WHERE CASE WHEN kind = 'booking' THEN ref::int IN (SELECT id FROM booking) END
SELECT sum(CASE WHEN kind <> 'booking' THEN 0 WHEN ref::int NOT IN (SELECT id FROM booking) THEN 1 END) FROM event
SELECT sum((ref::int IN (SELECT id FROM booking))::int) FILTER (WHERE kind = 'booking') FROM event
SELECT count(*) FROM event WHERE coalesce(nullif(kind = 'booking', true), ref::int = ANY (SELECT id FROM booking))
Q
exit $FAILED

#!/bin/bash
# Bug: B165
# State: open
# docs/sql.md: joins, sorts and windows "spill to disk when they outgrow their share of --query-memory", but for a few listed things.
# Over a table with a year of daily partitions they fail with 53200. Over the same rows in one table they are answered.
. "$(dirname "$0")/../lib.sh"
up --query-memory "${MEMORY:-1GB}"
q "$OLTP" <<'S' || exit 2
CREATE TABLE plain (id int, day int);
CREATE TABLE daily (LIKE plain) PARTITION BY LIST (day);
SELECT format('CREATE TABLE daily_%s PARTITION OF daily FOR VALUES IN (%1$s)', i) FROM generate_series(0, 364) i \gexec
INSERT INTO plain SELECT i, i / 10000 FROM generate_series(0, 3649999) i;
INSERT INTO daily TABLE plain;
S
tm checkpoint >/dev/null 2>&1 || exit 2
for table in plain daily; do
    # The padding stands for the other columns of a row of 300 bytes.
    rows="(SELECT id, rpad(id::text, 300, '.') note FROM $table)"
    for query in "SELECT count(*) FROM (SELECT * FROM $rows t ORDER BY note OFFSET 1) z" \
        "SELECT count(before) FROM (SELECT lag(note) OVER (ORDER BY id) before FROM $rows t) z" \
        "SELECT count(*) - 1 FROM $rows a JOIN $rows b USING (id) WHERE a.note >= b.note"; do
        got=$(q "$OLAP" -c "SET tidemark.max_wait = '60s'" -c "$query" 2>"$DIR/err")
        [ "$got" = 3649999 ] && continue
        [ $table = plain ] && { cat "$DIR/err"; exit 2; }
        bad "$query: expected 3649999, got $got$(cat "$DIR/err")"
    done
done
exit $FAILED

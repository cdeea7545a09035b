#!/bin/bash
# State: mended
# Each line of wrong_answers.sql must get PostgreSQL's answer on the analytic endpoint, or 0A000.
# With STATEMENTS=needless_failures.sql, each must get the answer, within 10 s.
. "$(dirname "$0")/../lib/base.sh"; up; statements=${STATEMENTS:-wrong_answers.sql}
q "$OLTP" <<'SQL'
CREATE TABLE o (c int, ts int, items text[]); INSERT INTO o VALUES (1, 1, '{a}'), (1, 2, '{b,c,d}'), (2, 1, '{e,f}');
CREATE DOMAIN pos AS int[]; CREATE TABLE d (x pos[]); INSERT INTO d VALUES (NULL);
CREATE TABLE big AS SELECT i, md5(i::text) s FROM generate_series(1, 1000000) i; ANALYZE;
SQL
answer() { psql -XqA -v VERBOSITY=sqlstate "$1" -c "SET statement_timeout = '10s'; SET client_min_messages = warning" -c "$2" 2>&1 | sort; }
while read -r sql; do
    rows=$(answer "$OLTP" "$sql") columns=$(answer "$OLAP" "$sql")
    [[ $rows == "$columns" || $statements == wrong* && $columns == *0A000* ]] || bad "$sql"
done <"$(dirname "$0")/../lib/first-statements/$statements"
exit $FAILED

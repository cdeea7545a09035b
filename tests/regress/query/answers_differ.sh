#!/bin/bash
# Bug: W25 W26 B17
# State: mended
. "$(dirname "$0")/../lib.sh"
# Cases: STATEMENTS=wrong_answers.sql, STATEMENTS=documented_differences.sql, STATEMENTS=missing_errors.sql, STATEMENTS=needless_failures.sql
# Promised: "PostgreSQL 15's answer or a clear error, never another answer. That covers column names, result types ... and error codes".
# Each line of wrong_answers.sql must get PostgreSQL's answer on the analytic endpoint, or 0A000. So must those of
# STATEMENTS=missing_errors.sql, which PostgreSQL rejects, and of STATEMENTS=documented_differences.sql.
# With STATEMENTS=needless_failures.sql, each must get the answer, within 20 s.
. "$(dirname "$0")/../lib/compare.sh"; up; statements=${STATEMENTS:-wrong_answers.sql}
[[ $statements == needless* ]] && MUST_ANSWER=1 LIMIT=20s
q "$OLTP" <<'SQL' || exit 2
CREATE EXTENSION citext;
CREATE TABLE a (k int, x int, s text); INSERT INTO a VALUES (1, 1, 'a'), (2, NULL, 'b'), (3, 3, NULL), (4, NULL, NULL);
CREATE TABLE b AS TABLE a;
CREATE TABLE n AS SELECT i FROM generate_series(1, 200) i;
CREATE TABLE ci (c citext); INSERT INTO ci VALUES ('A'), ('b');
CREATE VIEW records AS SELECT k, ROW(x, s)::record = ROW(x, s)::record AS e FROM a;
CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE TABLE words (p text, u text COLLATE "en-US-x-icu"); INSERT INTO words VALUES ('a', 'a'), ('B', 'B'), ('é', 'é');
CREATE DOMAIN pos AS int CHECK (VALUE > 0); CREATE DOMAIN code AS varchar(3); CREATE TABLE d (p pos); INSERT INTO d VALUES (1);
CREATE TABLE g (a int, twice int GENERATED ALWAYS AS (a * 2) STORED); INSERT INTO g VALUES (1);
CREATE TABLE pg_am (amname text); INSERT INTO public.pg_am VALUES ('mine');
CREATE TABLE tables (a int);
CREATE DOMAIN tsquery AS text; CREATE DOMAIN path AS text;
CREATE SCHEMA own; CREATE DOMAIN own.date AS text;
CREATE FUNCTION own.json_to_record(text) RETURNS record LANGUAGE sql AS 'SELECT 42';
CREATE FUNCTION own.set_config(text, text, bool) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
CREATE TABLE item (id int, d int, s text, kind text, j jsonb);
INSERT INTO item VALUES (1, 0, 'x', 'word', '1'), (2, 5, '7', 'number', '[1]'), (3, 2, '3', 'number', '[2]');
CREATE TABLE other (id int, v int); INSERT INTO other VALUES (1, 10), (2, 30), (7, 60);
SQL
control "SELECT a.k FROM a, b WHERE ROW(a.k, a.x, a.s) = ROW(b.k, b.x, b.s) ORDER BY 1;"
each <"$(dirname "$0")/$statements"
exit $FAILED

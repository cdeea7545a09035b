-- Commands that create, rewrite, shrink and drop files. None of them changes the first 2,000 rows.
CREATE TYPE mood AS ENUM ('first');
CREATE TABLE numbers (n int PRIMARY KEY, square bigint, pad char(100));
INSERT INTO numbers SELECT n, n * n, '' FROM generate_series(1, 2000) n;
CREATE MATERIALIZED VIEW digits AS SELECT n % 10 digit, count(*) FROM numbers WHERE n <= 2000 GROUP BY 1;
CREATE UNIQUE INDEX ON digits (digit);

-- ROUND
SELECT format('ALTER TYPE mood ADD VALUE IF NOT EXISTS %L', :round) \gexec
SELECT (ARRAY[
    'VACUUM FULL numbers',
    'CLUSTER numbers USING numbers_pkey',
    'ALTER TABLE numbers ALTER square TYPE numeric',
    'REINDEX TABLE numbers',
    'ALTER TABLE numbers ALTER square TYPE bigint',
    'REFRESH MATERIALIZED VIEW digits'
])[1 + :round % 6] \gexec
REFRESH MATERIALIZED VIEW CONCURRENTLY digits;

-- Vacuum gives the last pages back, and the table grows over them again.
INSERT INTO numbers SELECT n, n * n, '' FROM generate_series(2001, 3000) n ON CONFLICT DO NOTHING;
DELETE FROM numbers WHERE n > 2000;
VACUUM numbers;

BEGIN;
CREATE TEMPORARY TABLE saved AS TABLE numbers;
TRUNCATE numbers;
INSERT INTO numbers TABLE saved;
COMMIT;
BEGIN;
TRUNCATE numbers;
CREATE TABLE never AS TABLE saved;
ROLLBACK;

DROP TABLE IF EXISTS halves;
BEGIN;
CREATE TABLE halves (n int PRIMARY KEY) PARTITION BY HASH (n);
CREATE TABLE half_0 PARTITION OF halves FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE UNLOGGED TABLE half_1 PARTITION OF halves FOR VALUES WITH (MODULUS 2, REMAINDER 1);
INSERT INTO halves SELECT generate_series(1, 1000);
ALTER TABLE half_1 SET LOGGED;
UPDATE halves SET n = -n;
COMMIT;

-- CHECK
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT expect(count(*) = 2000 AND bool_and(square = n * n), 'numbers are whole') FROM numbers WHERE n <= 2000;
SELECT expect_index_agrees('Index Only Scan', 'SELECT n FROM numbers WHERE n > 0');
SELECT expect(sum(count) = 2000, 'the view is whole') FROM digits;
SELECT expect(cardinality(enum_range(NULL::mood)) > :round, 'no label is lost');
SELECT expect(to_regclass('never') IS NULL, 'a table that was rolled back is gone');
SELECT $$ SELECT expect(sum(n) = -500500, 'halves are whole') FROM halves $$
    WHERE to_regclass('halves') IS NOT NULL \gexec
COMMIT;

-- One of each schema change. A cut is published at every empty line.
BEGIN;
CREATE SCHEMA other;
CREATE TYPE mood AS ENUM ('sad', 'glad');
CREATE TABLE t0 (k int PRIMARY KEY, gone text, exact numeric(8, 2), word varchar(5), feeling mood, at timestamp);
INSERT INTO t0 SELECT k, 'g', k / 3.0, 'w' || k, 'sad', '2027-01-04' FROM generate_series(1, 99) k;
CREATE TABLE parted (k int, word text) PARTITION BY RANGE (k);
CREATE TABLE part_0 PARTITION OF parted FOR VALUES FROM (0) TO (100);
INSERT INTO parted SELECT k, word FROM t0;
COMMIT;

UPDATE t0 SET exact = 'NaN', feeling = 'glad' WHERE k % 10 = 0;
ALTER TABLE t0 ADD late text DEFAULT 'as before', ADD later int, ADD mood_too mood DEFAULT 'sad';
ALTER TABLE t0 ALTER late SET DEFAULT 'from now on', DROP gone;
ALTER TABLE t0 RENAME word TO gone;
ALTER TABLE t0 ALTER exact TYPE numeric(12, 2), ALTER gone TYPE text, ALTER at TYPE timestamptz;
INSERT INTO t0 (k, exact) VALUES (100, 1234567890.12);
ALTER TYPE mood RENAME VALUE 'sad' TO 'so so';
BEGIN; ALTER TABLE t0 DROP late; TRUNCATE parted; CREATE TABLE t2 AS TABLE t0; ROLLBACK;

ALTER TABLE t0 ALTER exact TYPE numeric;
CREATE TABLE t1 AS SELECT k, feeling FROM t0 WHERE k < 10;
ALTER TABLE t0 ALTER k TYPE bigint, ADD drawn float8 DEFAULT random();
CREATE MATERIALIZED VIEW summary AS SELECT feeling, count(*) FROM t0 GROUP BY 1;
-- Its columns are in another order than its parent's.
BEGIN; CREATE TABLE part_1 (word text, k int); INSERT INTO part_1 VALUES ('own', 150); COMMIT;
ALTER TABLE parted ATTACH PARTITION part_1 FOR VALUES FROM (100) TO (200);

UPDATE parted SET k = k + 100 WHERE k % 7 = 0;
DELETE FROM t0 WHERE k % 3 = 0;
CLUSTER t0 USING t0_pkey;
REFRESH MATERIALIZED VIEW summary;
BEGIN; ALTER TABLE t0 RENAME TO t2; ALTER TABLE t1 RENAME TO t0; ALTER TABLE t2 RENAME TO t1; COMMIT;
ALTER TABLE parted DETACH PARTITION part_0 CONCURRENTLY;

ALTER TABLE t0 SET SCHEMA other;
VACUUM FULL t1, pg_class, pg_attribute;
ALTER TABLE other.t0 SET UNLOGGED;
ALTER TABLE other.t0 SET LOGGED;
REFRESH MATERIALIZED VIEW summary WITH NO DATA;
BEGIN; TRUNCATE t1 CASCADE; INSERT INTO t1 (k) VALUES (1); COMMIT;
DROP TABLE part_0, other.t0;

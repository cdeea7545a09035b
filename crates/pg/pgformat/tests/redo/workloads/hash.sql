CREATE TABLE t (id int, key int);
CREATE INDEX ON t USING hash (key);
:fewer_images;

-- Buckets split, and a few common keys grow chains of overflow pages.
INSERT INTO t SELECT i, CASE WHEN i % 2 = 0 THEN i % 6 ELSE i END FROM generate_series(1, 9000) i;

-- An insert clears away the entries that a scan marked dead.
DELETE FROM t WHERE key = 0;
SET enable_seqscan = off;
SET enable_bitmapscan = off;
SELECT sum(id) FROM t WHERE key = 0;
INSERT INTO t SELECT i, 0 FROM generate_series(1, 900) i;

-- Vacuum moves entries to the front of their chains, and later inserts reuse the freed pages.
DELETE FROM t WHERE id % 5 = 0 OR key = 2 AND id % 10 < 8;
VACUUM t;
INSERT INTO t SELECT i, 4 FROM generate_series(1, 500) i;

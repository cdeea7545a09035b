:fewer_images;

-- The pending list fills, and is merged into a tree of entries that splits.
CREATE TABLE pending (id int, keys int[]);
CREATE INDEX ON pending USING gin (keys) WITH (gin_pending_list_limit = 64);
INSERT INTO pending SELECT i, ARRAY[0, i % 50, i] FROM generate_series(1, 4000) i;
INSERT INTO pending SELECT 0, array_agg(i) FROM generate_series(1, 1000) i;
DELETE FROM pending WHERE id % 3 = 0;
VACUUM pending;
INSERT INTO pending SELECT i, ARRAY[i] FROM generate_series(1, 50) i;

-- One key in so many rows that its addresses are a tree, which loses pages and grows again.
CREATE TABLE common (id int, keys int[]);
INSERT INTO common SELECT i, ARRAY[1] FROM generate_series(1, 40000) i;
CREATE INDEX ON common USING gin (keys) WITH (fastupdate = off);
DELETE FROM common WHERE id BETWEEN 3000 AND 30000;
VACUUM common;
INSERT INTO common SELECT i, ARRAY[1] FROM generate_series(1, 5000) i;

-- Under wal_level = logical, records carry old rows, and those of catalogs carry flags for a decoder.
CREATE TABLE listed (id int PRIMARY KEY, note text) WITH (user_catalog_table = true);
CREATE TABLE whole (id int, note text);
ALTER TABLE whole REPLICA IDENTITY FULL;
INSERT INTO listed SELECT n, md5(n::text) FROM generate_series(1, 3000) n;
INSERT INTO whole SELECT * FROM listed;
INSERT INTO whole SELECT 0, string_agg(note, '') FROM listed;
UPDATE whole SET note = note || 'x' WHERE id % 2 = 0;
UPDATE whole SET id = -id WHERE id < 100;
DELETE FROM whole WHERE id % 3 = 0;
UPDATE listed SET id = -id WHERE id % 2 = 0;
DELETE FROM listed WHERE id > 1000;
VACUUM (FREEZE) listed, whole, pg_class, pg_attribute;
INSERT INTO listed SELECT n, 'again' FROM generate_series(1001, 3000) n;
TRUNCATE whole;

-- A rewrite logs where the rows have gone that a slot may need.
SELECT FROM pg_create_logical_replication_slot('rewrites', 'pgoutput');
UPDATE listed SET note = 'new' WHERE id < 0;
VACUUM FULL listed, pg_attribute;
VACUUM listed, pg_attribute;

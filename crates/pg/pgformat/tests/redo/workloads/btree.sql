SELECT setseed(0.5);

-- Keys of 640 bytes that differ only at the end, so that 1,500 rows make a tree of four levels.
CREATE FUNCTION wide_key(i int) RETURNS text IMMUTABLE LANGUAGE sql AS
    $$ SELECT string_agg(md5(n::text), '') || lpad(i::text, 6, '0') FROM generate_series(1, 20) n $$;
CREATE TABLE tall (id int, key text);
ALTER TABLE tall ALTER key SET STORAGE plain;
CREATE INDEX ON tall (key);
INSERT INTO tall SELECT i, wide_key(i) FROM generate_series(1, 1500) i ORDER BY random();
DELETE FROM tall WHERE id % 50 = 0;
VACUUM (INDEX_CLEANUP on) tall;

-- Whole branches go, the fast root sinks, and the tree grows back into the deleted pages.
DELETE FROM tall WHERE id < 1498;
VACUUM tall;
SELECT pg_current_xact_id();
VACUUM tall;
INSERT INTO tall SELECT i, wide_key(i) FROM generate_series(1, 700) i ORDER BY random();
DELETE FROM tall WHERE id BETWEEN 100 AND 500;
VACUUM tall;

-- Posting lists. Rows that fill the heap's gaps have addresses in the middle of them.
CREATE TABLE duplicates (id int, key text, other int);
CREATE INDEX ON duplicates (key);
INSERT INTO duplicates SELECT i, repeat(md5((i % 5)::text), 6), i FROM generate_series(1, 6000) i;
DELETE FROM duplicates WHERE random() < 0.5;
VACUUM duplicates;
INSERT INTO duplicates SELECT i, repeat(md5((i % 2)::text), 6), i FROM generate_series(1, 3000) i;

-- A build that packs pages with posting lists, so that inserts split a list and its page at once.
CREATE TABLE packed (id int, key text);
:fewer_images;
INSERT INTO packed SELECT i, repeat(md5((i % 6)::text), 3 + i % 6) FROM generate_series(1, 100000) i;
DELETE FROM packed WHERE id % 4000 < 60;
VACUUM packed;
:all_images;
CREATE INDEX ON packed (key) WITH (fillfactor = 100);
ALTER INDEX packed_key_idx SET (deduplicate_items = off);
INSERT INTO packed SELECT i, repeat(md5((i % 6)::text), 3 + i % 6) FROM generate_series(1, 1500) i;

-- Deletion without vacuum: of entries that a scan marked dead, and of old versions.
CREATE INDEX ON duplicates (other);
DELETE FROM duplicates WHERE other % 3 = 0;
SET enable_seqscan = off;
SET enable_bitmapscan = off;
SELECT sum(id) FROM duplicates WHERE other > 0;
UPDATE duplicates SET other = other + 1;
UPDATE duplicates SET other = other + 1;

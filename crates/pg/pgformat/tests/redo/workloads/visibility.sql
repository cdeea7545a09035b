-- A table so long that its map has two pages, with room for one more row on each heap page.
CREATE TABLE wide (id int, pad text) WITH (fillfactor = 10);
ALTER TABLE wide ALTER pad SET STORAGE plain;
:fewer_images;
INSERT INTO wide SELECT i, repeat('x', 500) FROM generate_series(0, 32800) i;
ALTER TABLE wide SET (fillfactor = 100);
VACUUM (FREEZE) wide;
:all_images;

-- Rows that grow too big for their own page move to one near the start, which vacuum found to
-- have room. The last of them leaves a page whose bits are already clear.
UPDATE wide SET pad = repeat('z', 3000) WHERE id IN (2000, 2001, 32710);
VACUUM (FREEZE) wide;
UPDATE wide SET pad = repeat('y', 7000) WHERE id = 2000;
UPDATE wide SET pad = repeat('y', 7000) WHERE id = 32710;
UPDATE wide SET id = -id WHERE id = 2001;
UPDATE wide SET pad = repeat('y', 7000) WHERE id = -2001;
INSERT INTO wide VALUES (-1, repeat('y', 7000));
COPY wide (id) FROM PROGRAM 'seq 40000 40500';

-- More ways to clear bits, in each page of the map. No vacuum sets them again.
CREATE PROCEDURE disturb(first int) LANGUAGE sql AS $$
    DELETE FROM wide WHERE ctid = format('(%s,1)', first)::tid;
    UPDATE wide SET id = -id WHERE ctid = format('(%s,1)', first + 1)::tid;
    SELECT FROM wide WHERE ctid = format('(%s,1)', first + 2)::tid FOR SHARE;
$$;
CALL disturb(3000);
CALL disturb(32720);

CREATE TABLE full_pages AS SELECT generate_series(1, 1000) id;
VACUUM full_pages;
UPDATE full_pages SET id = -id WHERE id IN (1, 500);

-- Truncation clears the map's tail in the middle of a byte. The table then grows over it.
CREATE TABLE shrinking (id int, pad char(500)) WITH (fillfactor = 10);
INSERT INTO shrinking SELECT i, '' FROM generate_series(1, 100) i;
DELETE FROM shrinking WHERE id > 41;
VACUUM (TRUNCATE false) shrinking;
VACUUM shrinking;
INSERT INTO shrinking SELECT i, '' FROM generate_series(1, 30) i;

-- Truncation of a table that has no map.
BEGIN;
CREATE TABLE emptied AS SELECT generate_series(1, 500) id;
TRUNCATE emptied;
COPY emptied FROM PROGRAM 'seq 1 2000' (FREEZE);
COMMIT;

-- Extensions that change the map in their own ways.
CREATE EXTENSION pg_visibility;
CREATE EXTENSION pg_surgery;
CREATE TABLE operated AS SELECT generate_series(1, 1000) id;
VACUUM operated;
SELECT pg_truncate_visibility_map('operated');
VACUUM (DISABLE_PAGE_SKIPPING) operated;
SELECT heap_force_kill('operated'::regclass, ARRAY['(1,1)']::tid[]);

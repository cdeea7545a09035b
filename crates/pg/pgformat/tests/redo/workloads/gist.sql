SELECT setseed(0.5);
:fewer_images;

-- Wide entries, so that inner pages split too.
CREATE EXTENSION cube;
CREATE TABLE tall (id int, key cube);
CREATE INDEX ON tall USING gist (key);
INSERT INTO tall SELECT i, cube(array_fill(random(), ARRAY[50])) FROM generate_series(1, 1000) i;

CREATE TABLE points (id int, place point);
CREATE INDEX ON points USING gist (place);
INSERT INTO points SELECT i, point(i, random()) FROM generate_series(1, 3000) i;

-- An insert clears away the entries that a scan marked dead.
DELETE FROM points WHERE id % 2 = 0;
SET enable_seqscan = off;
SET enable_bitmapscan = off;
SELECT sum(id) FROM points WHERE place <@ box '(0,0),(3000,1)';
INSERT INTO points SELECT i, point(i / 3.0, random()) FROM generate_series(1, 1500) i;

-- Empty leaves are deleted, and later reused.
DELETE FROM points WHERE place[0] BETWEEN 1000 AND 2500;
VACUUM points;
SELECT pg_current_xact_id();
VACUUM points;
INSERT INTO points SELECT i, point(3000 + i, random()) FROM generate_series(1, 500) i;

-- A sorted build writes whole pages.
CREATE INDEX ON points USING gist (place);

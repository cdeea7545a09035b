SELECT setseed(0.5);
:fewer_images;

-- Words that leave a shared prefix at different places add nodes and split inner tuples.
CREATE TABLE words (id int, word text);
CREATE INDEX ON words USING spgist (word);
INSERT INTO words SELECT i, repeat('prefix', 10) || md5(i::text) FROM generate_series(1, 3000) i;
INSERT INTO words SELECT i, left(repeat('prefix', 10), 60 - i / 20) || md5(i::text) FROM generate_series(1, 1000) i;
DELETE FROM words WHERE id % 3 = 0;
VACUUM words;

CREATE TABLE points (id int, place point);
CREATE INDEX ON points USING spgist (place);
INSERT INTO points SELECT i, point(random(), random()) FROM generate_series(1, 50) i;
DELETE FROM points WHERE id % 2 = 0;
VACUUM points; -- The root is still a leaf.
INSERT INTO points SELECT i, CASE WHEN i % 9 > 0 THEN point(random(), random()) END FROM generate_series(1, 3000) i;
DELETE FROM points WHERE place[0] < 0.3;
VACUUM points;

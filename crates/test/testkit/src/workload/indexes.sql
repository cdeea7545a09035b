-- A table with every kind of index, whose rows come, change and go.
CREATE EXTENSION bloom;
CREATE TABLE things (
    id bigserial PRIMARY KEY,
    kind int DEFAULT up_to(20),
    code int DEFAULT up_to(50),
    size int DEFAULT up_to(1000),
    color int DEFAULT up_to(30),
    visits int DEFAULT 0,
    name text DEFAULT noise(64),
    tags int[] DEFAULT ARRAY[0, up_to(20), 100 + up_to(3000)],
    words text[] DEFAULT ARRAY['all', up_to(20)::text, noise(32)],
    place point DEFAULT point(random(), random()),
    made timestamptz DEFAULT clock_timestamp()
) WITH (fillfactor = 80);
CREATE INDEX things_btree ON things (kind);
CREATE INDEX things_hash ON things USING hash (code);
CREATE INDEX things_gin ON things USING gin (tags) WITH (gin_pending_list_limit = 64);
CREATE INDEX things_gist ON things USING gist (place);
CREATE INDEX things_spgist ON things USING spgist (name);
CREATE INDEX things_brin ON things USING brin (made) WITH (pages_per_range = 2);
CREATE INDEX things_bloom ON things USING bloom (size, color);
INSERT INTO things SELECT FROM generate_series(1, 2000);

-- ROUND
INSERT INTO things SELECT FROM generate_series(1, 150);
UPDATE things SET visits = visits + 1
    WHERE id IN (SELECT id FROM things WHERE kind = :round % 20 LIMIT 50 FOR UPDATE SKIP LOCKED);
UPDATE things SET (kind, code, name, tags, place, made) = (DEFAULT, DEFAULT, DEFAULT, DEFAULT, DEFAULT, DEFAULT)
    WHERE id IN (SELECT id FROM things WHERE code = :round % 50 LIMIT 50 FOR UPDATE SKIP LOCKED);
DELETE FROM things WHERE id IN
    (SELECT id FROM things WHERE id < (SELECT max(id) - 4000 FROM things) FOR UPDATE SKIP LOCKED);
BEGIN;
INSERT INTO things SELECT FROM generate_series(1, 20);
ROLLBACK;

-- CHECK
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT expect_index_agrees('Index Only Scan', 'SELECT id FROM things WHERE id > 0');
SELECT expect_index_agrees('things_btree', 'SELECT id FROM things WHERE kind = ' || up_to(20));
SELECT expect_index_agrees('things_hash', 'SELECT id FROM things WHERE code = ' || up_to(50));
SELECT expect_index_agrees('things_gin', $$ SELECT id FROM things WHERE tags @> '{0}' $$);
SELECT expect_index_agrees('things_gist', $$ SELECT id FROM things WHERE place <@ box '0,0,1,1' $$);
SELECT expect_index_agrees('things_spgist', $$ SELECT id FROM things WHERE name > '1' $$);
SELECT expect_index_agrees('things_bloom', 'SELECT id FROM things WHERE color = ' || up_to(30));
SELECT expect_index_agrees('things_brin', format('SELECT id FROM things WHERE made >= %L', made))
    FROM (SELECT made FROM things OFFSET 1000 LIMIT 1) one;
COMMIT;

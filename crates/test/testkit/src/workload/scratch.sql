-- Unlogged and temporary tables exist only on the primary, so their pages must never be evicted.
-- A failover empties them.
CREATE UNLOGGED TABLE scratch (id serial PRIMARY KEY, batch int, tags int[], pad char(200));
CREATE INDEX scratch_gin ON scratch USING gin (tags);
CREATE UNLOGGED TABLE scratch_batches (batch serial);

-- ROUND
BEGIN;
INSERT INTO scratch_batches DEFAULT VALUES RETURNING batch \gset
INSERT INTO scratch (batch, tags, pad) SELECT :batch, ARRAY[0, i], '' FROM generate_series(1, 200) i;
DELETE FROM scratch WHERE batch < :batch - 3;
DELETE FROM scratch_batches WHERE batch < :batch - 3;
COMMIT;
VACUUM scratch;

SET temp_buffers = 100;
CREATE TEMPORARY TABLE passing AS SELECT i, ''::char(500) pad FROM generate_series(1, 3000) i;
CREATE INDEX ON passing (i);
UPDATE passing SET i = -i;
SELECT expect(sum(i) = -4501500, 'the temporary table is whole') FROM passing;
SELECT pg_sleep(0.1);

-- CHECK
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT expect(count(*) = 200 * (SELECT count(*) FROM scratch_batches), 'batches are whole') FROM scratch;
SELECT expect_index_agrees('scratch_gin', $$ SELECT id FROM scratch WHERE tags @> '{0}' $$);
COMMIT;

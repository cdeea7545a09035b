-- Inserts, updates of every shape, pruning, and the reuse of freed slots.
CREATE TABLE rows (id int, a bigint, b text, c text, d bigint) WITH (fillfactor = 70);
INSERT INTO rows SELECT i, i, md5(i::text), NULLIF(repeat('c', i % 40), ''), i FROM generate_series(1, 2000) i;
CREATE INDEX ON rows (a);
UPDATE rows SET id = -id WHERE id % 7 = 0;
UPDATE rows SET d = -d WHERE id % 7 = 1;
UPDATE rows SET b = 'short' WHERE id % 7 = 2;
UPDATE rows SET c = NULL WHERE id % 7 = 3;
UPDATE rows SET a = a + 1 WHERE id % 7 = 4;
UPDATE rows SET c = repeat('long', 200) WHERE id % 21 = 5;
DELETE FROM rows WHERE id % 5 = 0;
VACUUM rows;
INSERT INTO rows SELECT i FROM generate_series(3001, 3300) i;
COPY rows (id) FROM PROGRAM 'seq 4001 6000';
DELETE FROM rows WHERE id > 5000;
VACUUM (FREEZE) rows;

-- Several commands on one row, a savepoint, and a lock on what an aborted update left.
BEGIN;
INSERT INTO rows (id) VALUES (9000);
UPDATE rows SET b = 'first' WHERE id = 9000;
SAVEPOINT second;
UPDATE rows SET b = 'second' WHERE id = 9000;
ROLLBACK TO second;
SELECT FROM rows WHERE id = 9000 FOR UPDATE;
DELETE FROM rows WHERE id = 9000;
COMMIT;

-- TOAST, which also locks the old version while it writes.
UPDATE rows SET c = (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 600) i) WHERE id IN (1, 2, 3);
UPDATE rows SET c = 'small again' WHERE id = 2;

-- Prepared transactions stand in for other sessions, to make multixacts.
CREATE TABLE locks (id int PRIMARY KEY, note text);
INSERT INTO locks SELECT i, 'new' FROM generate_series(1, 40) i;
VACUUM (FREEZE) locks;
BEGIN;
SELECT FROM locks WHERE id <= 10 FOR KEY SHARE;
SELECT FROM locks WHERE id BETWEEN 11 AND 20 FOR SHARE;
PREPARE TRANSACTION 'locker';
BEGIN;
UPDATE locks SET note = 'updated' WHERE id <= 5 OR id BETWEEN 21 AND 30;
SELECT FROM locks WHERE id BETWEEN 11 AND 15 FOR SHARE;
PREPARE TRANSACTION 'updater';
SELECT FROM locks WHERE id <= 25 FOR KEY SHARE;
SELECT FROM locks WHERE id > 35 FOR NO KEY UPDATE;
COMMIT PREPARED 'updater';
VACUUM (FREEZE) locks;
COMMIT PREPARED 'locker';
DELETE FROM locks WHERE id IN (3, 12);
CREATE TABLE locks_left_as_they_are AS SELECT * FROM locks;
BEGIN;
SELECT FROM locks_left_as_they_are FOR KEY SHARE;
PREPARE TRANSACTION 'locker';
UPDATE locks_left_as_they_are SET note = 'updated' WHERE id % 2 = 0;
COMMIT PREPARED 'locker';
VACUUM (FREEZE) locks;

-- An upsert that loses a race: an index's function takes the key after the first check for it.
CREATE TABLE upserts (id int, is_rival bool);
CREATE FUNCTION insert_rival(id int) RETURNS int LANGUAGE sql AS
    'INSERT INTO upserts VALUES (id, true) RETURNING id';
CREATE FUNCTION race(id int, is_rival bool) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
    'BEGIN RETURN CASE WHEN id % 2 = 0 AND NOT is_rival THEN insert_rival(id) END; END';
CREATE INDEX ON upserts (race(id, is_rival));
CREATE UNIQUE INDEX ON upserts (id);
INSERT INTO upserts SELECT i, false FROM generate_series(1, 20) i ON CONFLICT (id) DO NOTHING;

CREATE TABLE parts (id int) PARTITION BY RANGE (id);
CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (100);
CREATE TABLE high PARTITION OF parts FOR VALUES FROM (100) TO (200);
INSERT INTO parts SELECT generate_series(1, 20);
UPDATE parts SET id = id + 100 WHERE id % 2 = 0;

CREATE SEQUENCE numbers;
SELECT count(nextval('numbers')) FROM generate_series(1, 200);
SELECT setval('numbers', 5000);
CREATE UNLOGGED TABLE scratch (id serial PRIMARY KEY);
INSERT INTO scratch DEFAULT VALUES;

-- Whole pages: a rewritten table and a copied database.
CREATE TABLE rewritten AS SELECT * FROM rows;
VACUUM FULL rewritten;
UPDATE rewritten SET d = 0 WHERE id % 9 = 0;
CREATE DATABASE copied STRATEGY wal_log;
ANALYZE rows;

-- Copies of a database, by both strategies. Each is changed, and checked a round later.
CREATE DATABASE model;
\connect model
CREATE TABLE stock (id serial PRIMARY KEY, item text);
CREATE UNLOGGED TABLE cart (id int PRIMARY KEY);
INSERT INTO stock (item) SELECT md5(i::text) FROM generate_series(1, 1000) i;
VACUUM stock;
\connect postgres
CREATE TABLE copies (name text PRIMARY KEY);

-- ROUND
SELECT (ARRAY['file_copy', 'wal_log'])[1 + :round % 2] AS strategy \gset
DELETE FROM copies WHERE name = :'strategy';
DROP DATABASE IF EXISTS :strategy WITH (FORCE);
CREATE DATABASE :strategy TEMPLATE model STRATEGY :strategy;
\connect :strategy
DELETE FROM stock WHERE id <= 100;
INSERT INTO stock (item) SELECT 'added' FROM generate_series(1, 200);
INSERT INTO cart VALUES (1);
-- These two are found through the relation maps, one for the database and one for the cluster.
VACUUM FULL pg_class, pg_shseclabel;
\connect postgres
INSERT INTO copies VALUES (:'strategy');

-- CHECK
SELECT (ARRAY['wal_log', 'file_copy'])[1 + :round % 2] AS last \gset
SELECT EXISTS (SELECT FROM copies WHERE name = :'last') AS is_there \gset
\if :is_there
    \connect :last
    SET enable_seqscan = off;
    DO $$ BEGIN
        ASSERT (SELECT count(id) FROM stock WHERE id > 0) = 1100;
        ASSERT (SELECT count(*) FROM stock WHERE item = md5(id::text)) = 900;
        ASSERT (SELECT count(*) FROM cart) <= 1;
    END $$;
    \connect postgres
\endif

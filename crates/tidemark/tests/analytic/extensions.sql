-- Extensions and users' casts, for `Twins::play` as ann. The engine itself must answer.
!CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE EXTENSION pg_trgm; CREATE EXTENSION ltree; CREATE EXTENSION btree_gist; CREATE EXTENSION intarray
!CREATE TABLE shipper AS SELECT i AS id, 'name ' || i % 7 AS name, ('v' || i % 3)::varchar(5) AS code, ARRAY['a', 'b' || i % 2] AS tags, ARRAY[i % 4] AS lanes,
    ('k=>' || i)::hstore AS profile, ('a.b' || i % 2)::ltree AS path, ARRAY['a=>1'::hstore] AS profiles FROM generate_series(1, 40) i
!ALTER TABLE shipper ADD PRIMARY KEY (id); CREATE TABLE booking AS SELECT 1 + i % 50 AS shipper, i AS amount FROM generate_series(1, 300) i
!CREATE VIEW staged AS SELECT * FROM shipper; CREATE VIEW shown WITH (security_barrier) AS SELECT id, profile AS other FROM staged WHERE id > 3
!CREATE TABLE guarded AS TABLE shipper; GRANT SELECT (id, name) ON guarded TO ann; GRANT SELECT ON shipper, booking, staged, shown TO ann

-- A column that only PostgreSQL can read may be handed on, as long as nothing uses it.
WITH source AS (SELECT * FROM shipper), renamed AS (SELECT id AS shipper, s.profile AS p, path, code FROM source s)
    SELECT code, sum(amount) FROM booking JOIN renamed USING (shipper) GROUP BY 1
SELECT code, sum(amount) FROM booking FULL JOIN (SELECT * FROM staged ORDER BY id LIMIT 30) s ON s.id = shipper GROUP BY ROLLUP (1) ORDER BY 1, 2
SELECT count(*), max(id) FROM shown
SELECT count(*) FROM booking WHERE EXISTS (SELECT * FROM shipper WHERE id = shipper)
SELECT count(*) FROM (SELECT profile FROM shipper UNION ALL SELECT other FROM shown) s
WITH first AS (SELECT DISTINCT ON (code) * FROM shipper ORDER BY code, id) SELECT a.id, b.id FROM first a, first b ORDER BY 1, 2
WITH ranked AS MATERIALIZED (SELECT *, rank() OVER (PARTITION BY code ORDER BY id), unnest(tags) FROM shipper) SELECT id, rank, unnest FROM ranked ORDER BY 1, 3
SELECT amount, s.id FROM booking, LATERAL (SELECT * FROM shipper WHERE id > shipper ORDER BY id LIMIT 1) s ORDER BY 1
SELECT id FROM (SELECT * FROM guarded) s
SELECT id FROM (SELECT id, profile FROM guarded) s
SELECT * FROM (SELECT * FROM shipper) s -- 0A000
SELECT other FROM shown -- 0A000
SELECT count(s) FROM (SELECT * FROM shipper) s -- 0A000
SELECT count(ROW(s.*)) FROM staged s -- 0A000
SELECT count(*) FROM (SELECT DISTINCT * FROM shipper) s -- 0A000
SELECT count(*) FROM (SELECT path FROM shipper GROUP BY 1) s -- 0A000
SELECT id FROM (SELECT id, path AS p FROM shipper ORDER BY p DESC, id LIMIT 1) s -- 0A000
SELECT count(*) FROM (SELECT path FROM shipper UNION SELECT path FROM staged) s -- 0A000
SELECT count(*) FROM (SELECT path FROM shipper UNION ALL SELECT 'not a path') s -- 0A000
SELECT count(*) FROM (SELECT path FROM shipper UNION ALL SELECT path FROM staged ORDER BY 1) s -- 0A000
SELECT count(*) FROM staged a NATURAL JOIN staged b -- 0A000
SELECT count(*) FROM shipper WHERE 'a.b1' IN (SELECT path FROM shipper) -- 0A000
SELECT (SELECT path FROM shipper WHERE id = 1) IS NULL -- 0A000

-- PostGIS has such a cast from text, and operators for its type.
!CREATE CAST (text AS hstore) WITH INOUT AS IMPLICIT
SELECT tags @> '{b1}' FROM shipper
!CREATE CAST (text AS ltree) WITH FUNCTION text2ltree AS IMPLICIT
SELECT tags @> '{b1}' FROM shipper -- 0A000
SELECT count(name), count(DISTINCT name), count(tags), array_agg(name ORDER BY id), max(tags), max(concat(name, '!')) FROM shipper
SELECT jsonb_build_object('n', name), to_jsonb(tags), array_append(tags, name), unnest(tags), tags || name, name || id FROM shipper
SELECT name = 'name 1', name < code, name ~ '1', tags && '{b1}', tags @> tags, id % 2, lanes || 1, lanes = '{1}' FROM shipper
-- These are the extensions' own, or may be by that cast.
SELECT lanes && '{1}' FROM shipper -- 0A000
SELECT name % 'name' FROM shipper -- 0A000
!CREATE FUNCTION ascii(ltree) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN -1; END'
SELECT ascii(name), ascii(code) FROM shipper
!CREATE FUNCTION cardinality(ltree[], bool DEFAULT true) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN -1; END'
SELECT cardinality(tags) FROM shipper -- 0A000
SELECT cardinality(lanes) FROM shipper
!CREATE DOMAIN route AS ltree; CREATE FUNCTION to_json(route) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN -1; END'
SELECT to_json(name) FROM shipper -- 0A000
SELECT to_json(id) FROM shipper
!CREATE FUNCTION repeat(ltree, smallint) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN -1; END'
SELECT repeat(name, 2::smallint) FROM shipper -- 0A000
SELECT repeat(name, 2) FROM shipper
-- A cast also bears on the type that PostgreSQL's own functions find for their arguments.
!CREATE TYPE small AS ENUM ('a'); CREATE TYPE large AS ENUM ('a', 'b'); CREATE CAST (small AS large) WITH INOUT AS IMPLICIT
SELECT array_append(ARRAY['b'::large], 'a'::small) -- 0A000
SELECT count('a'::small)
!CREATE CAST (int AS text) WITH INOUT AS IMPLICIT
SELECT id || name FROM shipper -- 0A000

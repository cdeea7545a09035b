-- What the engine refuses, for `Twins::play` as ann.
!CREATE EXTENSION hstore; CREATE EXTENSION ltree; CREATE EXTENSION pg_trgm; CREATE EXTENSION bloom; CREATE EXTENSION dblink
!CREATE TYPE size AS ENUM ('s', 'l')
!CREATE TABLE box AS SELECT n, 'box ' || n AS name, hstore('k', n::text) AS tags, ('a.b' || n)::ltree AS path,
    ARRAY[hstore('é', NULL)] AS more, 'l'::size AS size, n / 3.0::float8 AS weight, 1.5::numeric(5, 2) AS price,
    '2027-01-01 10:00+00'::timestamptz AS at, 'a & b'::tsquery AS words FROM generate_series(1, 5) n
!CREATE INDEX ON box USING gist (path); CREATE INDEX ON box USING gin (name gin_trgm_ops); CREATE INDEX ON box USING bloom (n)
!CREATE TABLE secret AS SELECT 1 AS n; CREATE SEQUENCE counter; CREATE UNLOGGED TABLE scratch (n int)
!CREATE FUNCTION twice(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2 * n; END'
!CREATE FUNCTION run(command text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE command; RETURN 1; END'
!CREATE FUNCTION try(command text) RETURNS text LANGUAGE plpgsql
    AS 'BEGIN EXECUTE command; RETURN 1; EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END'
!CREATE FUNCTION lent() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'TABLE secret'
!CREATE FUNCTION closed() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'; REVOKE ALL ON FUNCTION closed FROM PUBLIC
!CREATE AGGREGATE product(int) (SFUNC = int4mul, STYPE = int); CREATE OPERATOR ## (RIGHTARG = int, FUNCTION = twice)
!CREATE VIEW doubled AS SELECT twice(n), tags FROM box
!GRANT ALL ON box, doubled, counter, scratch TO ann
TABLE box
TABLE doubled
SELECT FROM box WHERE twice(n) > 4
SELECT n, tags -> 'k', nlevel(path) FROM box WHERE path <@ 'a' AND name % 'box 1' ORDER BY name <-> 'box 2', n
SELECT product(n), sum(## n), lent() FROM box
SELECT ctid, xmin, n FROM box
SELECT to_tsvector(name) @@ words, xmlelement(NAME a, name) FROM box
SELECT relname, n FROM pg_class c JOIN box ON box.tableoid = c.oid
SELECT twice(relnatts) FROM pg_class WHERE relname = 'box'
SELECT name ~ '(o).*\1', concat(VARIADIC ARRAY[n, 2]) FROM box
SELECT twice(n), random() < 2, gen_random_uuid() IS NULL FROM box TABLESAMPLE BERNOULLI (50) REPEATABLE (1)
SELECT twice(1), current_user, session_user, 't'::boolean; SELECT twice(2) /* a second */ ;
SELECT twice(n) / (n - 3) FROM box
SELECT no_such_function(n) FROM box
SELECT twice(missing) FROM box
SELECT twice(n) FROM secret
SELECT closed()
SELECT try('SELECT 1 / 0'), try('TABLE secret')
-- The session's settings hold.
SET timezone = 'Asia/Tokyo'; SET datestyle = 'German'; SET extra_float_digits = -3; SET app.tenant = 'it''s \ 7'
SET pg_trgm.similarity_threshold = 0.9; SET default_text_search_config = 'pg_catalog.simple'
SELECT *, current_setting('app.tenant'), name % 'box 1', to_tsvector('boxes') FROM box
RESET pg_trgm.similarity_threshold; RESET app.tenant; BEGIN; SET LOCAL pg_trgm.word_similarity_threshold = 0; COMMIT
SELECT current_setting('app.tenant'), name % 'box 1', 'zzz' <% name FROM box
SET search_path = ''
SELECT twice(1)
RESET search_path
-- Cursors and prepared statements.
BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT twice(n), substring(name FOR 2), tags FROM box ORDER BY n
FETCH 2 FROM c
MOVE 1 FROM c
COMMIT
FETCH ALL FROM c
PREPARE p (int) AS SELECT twice(n) AS m FROM box WHERE n > $1 OR tags @> $2 OR at < $3
EXECUTE p (twice(2), 'k=>1', '2026-01-01'::timestamptz)
PREPARE quoted AS SELECT twice(n) FROM box WHERE at < '2026-01-01'
PREPARE in_dollars AS SELECT twice(n) FROM box WHERE at < $$2026-01-01$$
SET timezone = 'UTC'
EXECUTE p (1, '', NULL)
EXECUTE quoted -- 0A000
EXECUTE in_dollars -- 0A000
-- It writes nothing, leaves nothing in the session, and does not describe itself.
SELECT run('DELETE FROM box') -- 25006
SELECT run('CREATE TEMP TABLE t ()') -- 0A000
SELECT run('SET app.tenant = 8') -- 0A000
SELECT run('SET tidemark.open = 1') -- 0A000
SELECT run('SET ROLE postgres') -- 0A000
SELECT run($$SELECT set_config('app.tenant', '8', false)$$) -- 0A000
SELECT run($$SELECT nextval('counter')$$) -- 0A000
SELECT try($$SELECT nextval('counter')$$) -- 0A000
SELECT try('DELETE FROM box') -- 25006
SELECT twice(n), pg_advisory_lock(1) FROM box -- 0A000
SELECT twice(n), pg_backend_pid() FROM box -- 0A000
SELECT twice(n), tidemark_position() FROM box -- 0A000
SELECT twice(n), current_setting('shared_buffers') FROM box -- 0A000
SELECT twice(n), seq_scan FROM box, pg_stat_user_tables -- 0A000
SELECT twice(n), most_common_vals FROM box, pg_stats -- 0A000
TABLE counter -- 0A000
TABLE scratch -- 0A000
SET tidemark.fallback = off
TABLE box -- 0A000

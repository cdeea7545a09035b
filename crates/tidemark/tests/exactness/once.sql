-- Tables of random values, which would show in a skeleton's size if it kept them.

CREATE FUNCTION noise(bytes int) RETURNS bytea LANGUAGE sql AS $$
    SELECT substr(string_agg(sha512(random()::text::bytea), ''), 1, bytes)
    FROM generate_series(0, bytes / 64) $$;
CREATE FUNCTION number(bound float8) RETURNS bigint LANGUAGE sql AS $$ SELECT floor(random() * bound) $$;
-- Compresses by about half. Some of its bytes are negative as C's char.
CREATE FUNCTION prose(words bigint) RETURNS text LANGUAGE sql AS $$
    SELECT string_agg(left(md5(number(60)::text), 3 + number(12)::int), (ARRAY[' ', 'é', '漢 '])[1 + number(3)])
    FROM generate_series(0, words) $$;
CREATE FUNCTION moment() RETURNS timestamptz LANGUAGE sql
    AS $$ SELECT to_timestamp(random() * 4e9) $$;
CREATE TYPE mood AS ENUM ('sad', 'so so', 'glad');

CREATE PROCEDURE fill(name text, type text, value text, count int DEFAULT 3000) LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('CREATE TABLE %I (odd boolean, value %s)', name, type);
    EXECUTE format('INSERT INTO %I SELECT true, %s FROM generate_series(1, %s) n', name, value, count);
END $$;

CALL fill('int8s', 'bigint', 'number(1e18)');
CALL fill('floats', 'float8', 'random()');
CALL fill('decimals', 'numeric(20,3)', '(random() - 0.5) * 10 ^ number(17)');
CALL fill('numerics', 'numeric', '(random() - 0.5)::numeric * (''1e'' || number(600) - 300)::numeric');
CALL fill('timestamps', 'timestamptz', 'moment()');
CALL fill('intervals', 'interval', 'age(moment(), moment())');
CALL fill('times', 'timetz', 'moment()');
CALL fill('uuids', 'uuid', 'gen_random_uuid()');
CALL fill('names', 'name', 'md5(random()::text)');
CALL fill('padded', 'char(40)', 'md5(random()::text)');
CALL fill('short_bytes', 'bytea', 'noise(number(300)::int)');
CALL fill('documents', 'jsonb', $$ jsonb_build_object('a', random(), md5(n::text), jsonb_build_array(prose(1), null, n > 9, '{}'::jsonb)) $$);
CALL fill('wide_documents', 'jsonb', '(SELECT jsonb_object_agg(prose(k % 2), random()) FROM generate_series(1, n) k)', 200);
CALL fill('lists', 'bigint[]', 'ARRAY[number(1e18), nullif(number(2), 0), number(1e18)]');
CALL fill('text_lists', 'text[]', 'ARRAY[md5(random()::text), prose(2)]');
CALL fill('numeric_lists', 'numeric[]', 'ARRAY[random(), random()]');
CALL fill('matrices', 'int[]', 'ARRAY[[number(1e9), 1], [2, number(1e9)]]');
CALL fill('moods', 'mood[]', 'ARRAY(SELECT (enum_range(NULL::mood))[1 + number(3)] FROM generate_series(n, n + 30))');

-- The types that Parquet has as their text.
CREATE EXTENSION citext;
CALL fill('cased', 'citext', 'md5(random()::text)');
CALL fill('addresses', 'inet', $$ (ARRAY['0.0.0.0', 'fe80::'])[1 + n % 2]::inet + number(4e9) $$);
CALL fill('hardware', 'macaddr', 'encode(noise(6), ''hex'')::macaddr');
CALL fill('amounts', 'money', 'number(1e15)::money');
CALL fill('bits', 'varbit', 'number(1e18)::bit(61)');
CALL fill('positions', 'pg_lsn', $$ '0/0'::pg_lsn + number(1e18) $$);
CALL fill('points', 'point', 'point(random(), random())');
CALL fill('paths', 'path', 'path(polygon(3, circle(point(random(), 1), random())))');
CALL fill('polygons', 'polygon', 'polygon(5, circle(point(random(), 1), random()))');
CALL fill('vectors', 'tsvector', $$ setweight(to_tsvector('simple', prose(5)), 'B') || md5(n::text)::tsvector $$);
CALL fill('periods', 'tstzrange', $$ tstzrange(moment(), (ARRAY[moment() + '200 years', NULL])[1 + n % 2]) $$);
CALL fill('spans', 'numrange', $$ numrange(-random()::numeric, random()::numeric, '(]') $$);

-- In line, out of line, and past the 64 kB at which lz4 changes its hash.
CALL fill('by_pglz', 'text COMPRESSION pglz', 'prose((200 * 1.015 ^ n)::int)', 300);
CALL fill('by_lz4', 'text COMPRESSION lz4', 'prose((200 * 1.015 ^ n)::int)', 300);
CALL fill('runs_by_pglz', 'bytea COMPRESSION pglz', 'noise(200) || repeat(prose(n), 3000 / n)::bytea || noise(n)', 300);
CALL fill('runs_by_lz4', 'bytea COMPRESSION lz4', 'noise(3 * n) || repeat(prose(n), 3000 / n)::bytea || noise(n % 20)', 300);
CALL fill('long_bytes', 'bytea', 'noise(2000 + number(30000)::int)', 600);

CREATE TABLE plain (odd boolean, value text);
ALTER TABLE plain ALTER value SET STORAGE PLAIN;
INSERT INTO plain SELECT true, md5(random()::text) FROM generate_series(1, 3000);

CALL fill('grown', 'bigint', 'number(1e18)');
ALTER TABLE grown ADD later text DEFAULT 'from before';
INSERT INTO grown SELECT false, number(1e18), md5(random()::text) FROM generate_series(1, 3000);

-- Names of compression and labels change, and the stored values do not.
ALTER TABLE by_lz4 ALTER value SET COMPRESSION pglz;
ALTER TYPE mood RENAME VALUE 'sad' TO 'blue';

-- Every type, with the values at its edges. Each gets a table of the values and a table of arrays.

CREATE EXTENSION citext;
CREATE TYPE mood AS ENUM ('sad', 'so so', 'NULL', '');
ALTER TYPE mood ADD VALUE 'meh' BEFORE 'so so';
CREATE DOMAIN price AS numeric(12, 2) CHECK (VALUE >= 0);
CREATE DOMAIN prices AS price[];
CREATE TYPE word_range AS RANGE (subtype = text);
CREATE TYPE part AS (gone text, n smallint, words text[], feeling mood, at timestamptz);
ALTER TYPE part DROP ATTRIBUTE gone;
CREATE TYPE whole AS (first part, span numrange, doc jsonb, text text);

CREATE PROCEDURE sample(type text, VARIADIC texts text[]) LANGUAGE plpgsql AS $$
DECLARE
    name text := 'of_' || regexp_replace(type, '\W+', '_', 'g');
BEGIN
    -- The byte before the value puts it off its alignment.
    EXECUTE format('CREATE TABLE %I (n smallint, odd boolean, value %s, after int)', name, type);
    EXECUTE format('INSERT INTO %I SELECT n, true, text::%s, 7
        FROM unnest($1 || NULL::text) WITH ORDINALITY AS _ (text, n)', name, type) USING texts;
    EXECUTE format('CREATE TABLE %I (value %s[])', name || '_array', type);
    EXECUTE format('INSERT INTO %I SELECT array_agg(value) FROM %I GROUP BY ROLLUP (n)',
        name || '_array', name);
END $$;

CREATE FUNCTION noise(words int) RETURNS text LANGUAGE sql
    AS $$ SELECT string_agg(md5(n::text), ' ') FROM generate_series(1, words) n $$;

CALL sample('boolean', 't', 'f');
CALL sample('smallint', '0', '-32768', '32767');
CALL sample('integer', '0', '-2147483648', '2147483647');
CALL sample('bigint', '0', '-9223372036854775808', '9223372036854775807');
CALL sample('oid', '0', '4294967295');
CALL sample('real', '0', '-0', 'NaN', 'Infinity', '-Infinity', '1e-45', '3.4028235e38', '0.1', '1234567');
CALL sample('double precision', '0', '-0', 'NaN', 'Infinity', '-Infinity', '5e-324',
    '1.7976931348623157e308', '0.1', '1e23', '123456789012345678');
CALL sample('numeric', '0', '0.000', '-0.0001', '1.10', '10000', '1e-100', '-1e100', 'NaN',
    'Infinity', '-Infinity', '170141183460469231731687303715884105727', '1e256', '1e-64');
-- These would take too much for what they store, and stay in their bytes until a query asks for them.
CREATE TABLE withheld AS SELECT value, ARRAY[value, NULL] AS many
FROM unnest(ARRAY['1e-16383', repeat('9', 131072), '0.' || repeat('123', 5000)]::numeric[]) value;
CALL sample('numeric(12,2)', '0', '-9999999999.99', '0.01', '100', 'NaN');
CALL sample('numeric(38,0)', repeat('9', 38), '-' || repeat('9', 38), 'NaN');
CALL sample('numeric(38,38)', '0.' || repeat('9', 38), '1e-38', '0');
CALL sample('numeric(39,5)', repeat('9', 34) || '.5', 'NaN');
CALL sample('numeric(3,-2)', '99900', '-100', '0');
CALL sample('numeric(2,5)', '0.00099', '0');
CALL sample('text', '', ' ', 'NULL', 'é漢😀', E'a\tb\n"c"\\', '{a,b}', repeat('x', 126), repeat('x', 127),
    repeat('compressible ', 1000), noise(1000));
CALL sample('varchar(5)', '', 'a  ', 'ééééé');
CALL sample('character(4)', '', 'a', 'éééé');
CALL sample('name', '', repeat('n', 63));
CALL sample('"char"', '', 'a', '\', '\377');
CALL sample('bytea', '', '\x00', '\xff00fe', repeat('\000', 5000));
CALL sample('date', '2000-01-01', '1969-12-31', '4714-11-24 BC', '0001-12-31 BC', '5874897-12-31',
    'infinity', '-infinity');
CALL sample('time', '00:00', '24:00', '12:34:56.000001');
CALL sample('timetz', '00:00+15:59', '24:00-15:59', '12:34:56.5+05:30:15');
CALL sample('timestamp', '1970-01-01', '4714-11-24 BC', '294276-12-31 23:59:59.999999',
    '1999-12-31 23:59:59.5', 'infinity', '-infinity');
CALL sample('timestamptz', '2027-01-04 12:00+05', '4714-11-24 00:00+00 BC',
    '294276-12-31 23:59:59.999999+00', 'infinity', '-infinity');
CALL sample('timestamp(0)', '2027-01-04 12:00:00.6');
CALL sample('interval', '0', '1 mon -1 day 00:00:00.000001', '-178000000 years', '2147483647 days',
    '2562047788:00:54.775807', '-1 year -2 mons +3 days -04:05:06');
CALL sample('uuid', '00000000-0000-0000-0000-000000000000', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11');
CALL sample('json', 'null', ' {"a" : 1, "a":2.0} ', '"\u0000"');
CALL sample('jsonb', 'null', 'true', '1.50', '""', '{}', '[]', '[[], {}, [null, false, 1e20, -0.5]]',
    '{"bb": {"c": [1, "x"]}, "a": "\b\f\n\r\t\"\\\/\u0001\u007f é😀", "": 0}',
    repeat('[', 3000) || repeat(']', 3000));
INSERT INTO of_jsonb (value) SELECT jsonb_object_agg(repeat('k', n), jsonb_build_array(n, 'v'))
FROM generate_series(1, 100) n;
CALL sample('mood', 'sad', 'meh', 'so so', 'NULL', '');
CALL sample('price', '0', '12.345', 'NaN');
CREATE TABLE of_prices AS SELECT '{1,NULL,2.5}'::prices AS one, '{"{}","{1,2}"}'::prices[] AS many;
CALL sample('citext', 'MiXed');
CALL sample('int4range', 'empty', '[1,5]', '(,5)', '[1,)', '(,)');
CALL sample('int8range', '[-9223372036854775808,9223372036854775807)');
CALL sample('numrange', '(1.10,2.500]', '[-Infinity,NaN]', '[1,1e200)');
CALL sample('daterange', '[2027-01-01,infinity]');
CALL sample('tsrange', '[2027-01-01 10:00,2027-01-02)');
CALL sample('tstzrange', '[2027-01-01 10:00+02,)');
CALL sample('word_range', '["","a b"]', '["(","\\"]', '[a,' || repeat('z', 200) || ']');
CALL sample('int4multirange', '{}', '{[1,2)}', '{(,0),[1,2),[3,4),[5,6),[7,8),[9,10),[11,)}');
CALL sample('nummultirange', '{[1.5,2),(3,1e200],[1e201,)}');
CALL sample('tsmultirange', '{(,2027-01-01),[2027-02-01,2027-03-01]}');
CALL sample('word_multirange', '{[a,bcd),[e,f' || repeat('z', 200) || '],[x,y]}');
CALL sample('inet', '10.0.0.1', '10.0.0.1/8', '::', '::1', '::1.2.3.4', '::ffff:1.2.3.4', '::0.0.1.0',
    '1:0:0:2:0:0:0:3/64', '1:0:2:3:4:5:6:7', '1:0:0:2:3:0:0:4', 'fe80::');
CALL sample('cidr', '10.0.0.0/8', '10.0.0.1/32', '0.0.0.0/0', '2001:db8::/32', '::/0');
CALL sample('macaddr', '08:00:2b:01:02:03');
CALL sample('macaddr8', '08:00:2b:01:02:03:04:ff');
CALL sample('bit(9)', '101010101');
CALL sample('varbit', '', '1', '0000000011');
CALL sample('money', '0', '-0.05', '999.99', '1000', '-92233720368547758.08');
CALL sample('point', '(1.5,-0)', '(NaN,Infinity)');
CALL sample('line', '{1,-1,0.5}');
CALL sample('lseg', '[(0,0),(1,1e30)]');
CALL sample('path', '[(0,0),(1,1)]', '((0,0),(1,1),(2,0))');
CALL sample('polygon', '((0,0),(1,1),(2,0))');
CALL sample('circle', '<(1,2),3>');
CALL sample('pg_lsn', '0/0', 'FFFFFFFF/1A');
CALL sample('tid', '(4294967295,65535)', '(65536,1)');
CALL sample('xid8', '18446744073709551615');
CALL sample('tsvector', '', $$a:1,2B 'it''s':3A 'b\\c' éé:16383C odd$$);
CALL sample('xml', '<a/>', E'\n<a/>', E'<?xml version="1.0" encoding="UTF-8"?>\n<a/>',
    '<?xml version="1.0" standalone="yes"?><a/>', '<?xml version="1.1"?><a/>', '<?xml-stylesheet a?><a/>');
CALL sample('part', '(,,,)', '(1,"{a,""b c"",NULL}","so so","2027-01-04 12:00+05")', '(2,{},"",infinity)');
CALL sample('whole', '(,,,)', '("(1,{a},sad,)","[1,2]","{""a"": [1]}","")');
CREATE TABLE of_box AS SELECT box '(0,0),(1,2)';

CREATE TABLE shapes AS VALUES
    ('{}'::int[]), ('{{1,2},{3,NULL}}'), ('[0:1]={1,2}'), ('[-2:-1][3:3]={{1},{2}}'),
    ('{{{{{{1}}}}}}'), (array_fill(NULL::int, ARRAY[20])), (array_fill(1, ARRAY[100000]));

-- Long values: in line and out of line, compressed both ways and not at all.
CREATE TABLE long (n int, by_pglz text COMPRESSION pglz, by_lz4 text COMPRESSION lz4, raw bytea, doc jsonb);
ALTER TABLE long ALTER raw SET STORAGE EXTERNAL;
INSERT INTO long
SELECT n, text, text, text::bytea, jsonb_build_object('text', text)
FROM unnest(ARRAY[1, 10, 100, 1000, 10000]) n, repeat(noise(20), n) text;
INSERT INTO long SELECT 0, text, text FROM noise(100000) text;
-- A composite keeps a field that was compressed as it is.
INSERT INTO of_whole (value) SELECT ROW(NULL, NULL, doc, by_pglz)::whole FROM long WHERE n = 10;

CREATE TABLE generated (n int, twice int GENERATED ALWAYS AS (n * 2) STORED, id int GENERATED ALWAYS AS IDENTITY);
INSERT INTO generated (n) VALUES (1), (NULL);

CREATE TABLE no_columns ();
INSERT INTO no_columns SELECT FROM generate_series(1, 300);

SELECT format('CREATE TABLE wide (%s)', string_agg(format('c%s %s', n,
    (ARRAY['smallint', 'text', 'bigint', 'numeric'])[1 + n % 4]), ', '))
FROM generate_series(1, 900) n \gexec
SELECT format('INSERT INTO wide VALUES (%s)', string_agg(quote_nullable(nullif(n % gap, 0)), ', '))
FROM generate_series(1, 900) n, unnest(ARRAY[1, 2, 7, 1000]) gap GROUP BY gap \gexec

CREATE TABLE "Odd Name" ("Mixed Case" int, "é ""quoted""" text, "select" int);
INSERT INTO "Odd Name" VALUES (1, 'a', 2);

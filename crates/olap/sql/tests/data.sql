-- The tables that the scripts and the generated queries read.

CREATE TYPE mood AS ENUM ('sad', 'happy');
ALTER TYPE mood ADD VALUE 'calm' BEFORE 'happy';
COMMIT;

-- Picks from a list by row number, so that columns of different lengths combine in many ways.
CREATE FUNCTION pick(n integer, VARIADIC choices text[]) RETURNS text IMMUTABLE
    RETURN choices[1 + n % cardinality(choices)];

-- Every type's extremes.
CREATE TABLE edge AS SELECT n AS id,
    pick(n, 't', 'f', NULL)::boolean AS b,
    pick(n, '0', '1', '-1', '32767', '-32768', '7', NULL)::smallint AS i2,
    pick(n, '0', '1', '-1', '2147483647', '-2147483648', '100', '-7', NULL)::integer AS i4,
    pick(n, '0', '1', '-1', '9223372036854775807', '-9223372036854775808', '4294967296', '12', '2', NULL)::bigint AS i8,
    pick(n, '0', '-0', '1.5', '-2.5', 'NaN', 'Infinity', '-Infinity', '3.4e38', '1e-45', '16777216', NULL)::real AS f4,
    pick(n, '0', '-0', '0.1', '2.5', '-3.5', 'NaN', 'Infinity', '-Infinity', '1.7e308', '5e-324', '1e23', '1e15', NULL)::float8 AS f8,
    pick(n, '0', '1', '-1.5', '9999999999.99', '-0.01', 'NaN', '2.5', '100', '0.33', NULL)::numeric(12, 2) AS money,
    pick(n, '0', '99999999999999999999999999999999999999', '-99999999999999999999999999999999999999', '1', NULL)::numeric(38, 0) AS wide,
    pick(n, '0', '0.000', '1', '1.0', '-1.00', 'NaN', 'Infinity', '-Infinity', '1e40', '1e-30', '2.5', '-0.5', '9999.9999',
         '123456789012345678901234567890.123456789012345678901234567890', '10000', '3', NULL)::numeric AS n,
    pick(n, '', 'a', 'A', 'a ', 'abc', 'é', 'Straße', '日本語', '50%_off', 'a longer text, with "quotes"', E'x\ny\\', '12', ' 7 ', NULL) AS t,
    pick(n, '', 'a', 'a ', 'abcde', NULL)::varchar(5) AS v,
    pick(n, '', 'a', 'abc', 'é', 'A', NULL)::char(3) AS c,
    pick(n, '', '\x00', '\xff00', 'abc', NULL)::bytea AS bytes,
    pick(n, '2000-01-01', '2024-02-29', '1999-12-31', '0001-01-01', '0044-03-15 BC', '4714-11-24 BC', '5874897-12-31',
         'infinity', '-infinity', '2021-01-03', NULL)::date AS d,
    pick(n, '00:00', '24:00', '12:34:56.789', '23:59:59.999999', NULL)::time AS tm,
    pick(n, '00:00+00', '12:00-08', '20:00+00', '23:59:59.5+05:30', NULL)::timetz AS tz,
    pick(n, '2000-01-01', '2024-03-10 02:30', '2024-11-03 01:30', '1999-12-31 23:59:59.999999', '0001-01-01 BC', '4714-11-24 BC',
         '294276-12-31 23:59:59.999999', 'infinity', '-infinity', '2024-01-31 12:00:00.5', '1969-07-20 20:17', NULL)::timestamp AS ts,
    pick(n, '2000-01-01Z', '2024-03-10 07:00Z', '2024-11-03 05:30Z', '2024-11-03 06:30Z', '1883-11-18 12:00Z', '0001-01-01Z BC',
         '294276-12-31 23:59:59Z', 'infinity', '-infinity', '2024-01-31 23:30:00.25Z', '12345-07-01Z', '2021-01-03Z', NULL)::timestamptz AS tstz,
    pick(n, '0', '1 mon', '30 days', '720 hours', '-1 day +2 hours', '1 year -2 mons 3 days 04:05:06.789', '-00:00:00.000001',
         '178000000 years', NULL)::interval AS iv,
    pick(n, '00000000-0000-0000-0000-000000000000', 'ffffffff-ffff-ffff-ffff-ffffffffffff', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', NULL)::uuid AS u,
    pick(n, '{"b": 1,  "a": [1, 2.50], "b": null}', '[]', 'null', '"x"', NULL)::json AS j,
    pick(n, '{"a": {"b": [1, 2.50, "c"]}, "n": 1.0}', '[1, "a", null]', 'null', '"x"', '1.50', 'true', NULL)::jsonb AS jb,
    pick(n, 'sad', 'happy', 'calm', NULL)::mood AS m,
    pick(n, '{}', '{1,2,3}', '{1,NULL}', '{{1,2},{3,4}}', '[0:2]={1,2,3}', '{7}', NULL)::integer[] AS ints,
    pick(n, '{}', '{a,"b c",NULL,"NULL",""}', '{"q\"uote"}', NULL)::text[] AS texts,
    pick(n, '[1,5)', 'empty', NULL)::int4range AS span
FROM generate_series(1, 60) n;

-- Ordinary values with many repeats and some nulls, in enough rows for several partitions.
CREATE TABLE item AS SELECT n AS id,
    nullif(n * 7 % 13, 12) AS shop,
    nullif(n * 5 % 11 - 3, 6)::smallint AS amount,
    (n::bigint * n * 7919 % 100003) AS serial,
    CASE WHEN n % 17 > 0 THEN (n * 3571 % 20011) / 100.0 END::numeric(8, 2) AS price,
    pick(n, '1.5', '0.25', '3', '0.125', '-2', '10.75', NULL)::numeric AS ratio,
    nullif(n * 3 % 19 - 5, 9)::float8 / 4 AS weight,
    pick(n * 3, 'red', 'green', 'blue', 'Red', '', 'dark olive green', NULL) AS color,
    pick(n / 2, 't', 'f', 't', NULL)::boolean AS sold,
    date '2023-12-20' + nullif(n * 11 % 97, 3) AS day,
    timestamptz '2024-03-01Z' + nullif(n * 37 % 501, 37) * interval '61 minutes' AS at,
    pick(n / 3, 'sad', 'happy', 'calm', NULL)::mood AS m
FROM generate_series(1, 320) n;
ALTER TABLE item ADD PRIMARY KEY (id);

-- The same under the names of `edge`, so that a generated expression fits both.
CREATE TABLE ordinary AS SELECT id, sold AS b, amount AS i2, shop AS i4, serial AS i8, weight::real AS f4, weight AS f8,
    price AS money, serial::numeric(38, 0) AS wide, ratio AS n, color AS t, color::varchar(5) AS v, color::char(3) AS c,
    day AS d, at::timestamp AS ts, at AS tstz, at - '2024-03-09' AS iv, m, ARRAY[shop, amount] AS ints
FROM item;

CREATE TABLE shop AS SELECT n AS id,
    'shop ' || n AS name,
    pick(n, 'north', 'south', 'east', NULL) AS region,
    nullif(n / 2, 0) AS parent,
    nullif(n * 250 % 1100, 500)::numeric(6, 1) AS rent
FROM generate_series(1, 15) n;
ALTER TABLE shop ADD PRIMARY KEY (id);

CREATE TABLE nothing (id integer, t text, n numeric);

DROP FUNCTION pick;

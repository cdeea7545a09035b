-- What the cluster has before its first image.
CREATE EXTENSION citext;
CREATE TYPE mood AS ENUM ('calm', 'rough');
CREATE TYPE pair AS (a int, b text);
CREATE DOMAIN price AS numeric(12, 2) CHECK (VALUE >= 0);

CREATE TABLE kinds AS
SELECT g AS id, g % 3 = 0 AS yes, g::smallint AS small, g * 4000000000 AS big, (g / 7.0)::real AS single,
    g / 7::float8 AS double, (g * 1.25)::price AS price, round(g * 1.125, g % 4) AS free, g::money AS cash,
    'é漢😀 ' || g AS name, ('Mixed' || g)::citext AS folded, (g % 10)::char(4) AS padded, int4send(g) AS bytes,
    md5((g % 9)::text)::uuid AS uuid, date '2020-01-01' + g AS day, time '00:00' + g * interval '1 min' AS time,
    timestamp '2020-01-01' + g * interval '1 h' AS local, timestamptz '2020-01-01 00:00+00' + g * interval '1 h' AS at,
    g * interval '1 day 1 s' AS span, jsonb_build_object('g', ARRAY[g, NULL]) AS doc, json_build_array(g) AS raw,
    ARRAY[g, NULL] AS many, (enum_range(NULL::mood))[1 + g % 2] AS mood, (g, 'x y')::pair AS pair,
    int4range(g, g + 5) AS range, inet '10.0.0.0' + g AS address, g::bit(9) AS bits, point(g, 0.5) AS point,
    to_tsvector('simple', 'word ' || g) AS words
FROM generate_series(1, 300) g;
ALTER TABLE kinds ADD PRIMARY KEY (id);
INSERT INTO kinds (id, single, double, price, free, day, time, local, at, many) VALUES
    (0, 'NaN', '-0', 'NaN', '-Infinity', 'infinity', '24:00', '4714-11-24 BC', '-infinity', '[0:1][1:1]={{1},{2}}'),
    (-1, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);

-- In line and out of line, compressed both ways and not at all.
CREATE TABLE long (id int PRIMARY KEY, by_pglz text COMPRESSION pglz, by_lz4 text COMPRESSION lz4, plain text);
ALTER TABLE long ALTER plain SET STORAGE EXTERNAL;
INSERT INTO long SELECT n, text, text, left(text, 9000) FROM unnest(ARRAY[1, 100, 10000]) n, repeat(md5(n::text), n) text;

CREATE TABLE ledger (id serial PRIMARY KEY, owner text, amount int, gone text, twice int GENERATED ALWAYS AS (id * 2) STORED);
INSERT INTO ledger (owner, amount, gone) SELECT (ARRAY['ann', 'bob'])[1 + g % 2], g % 50, 'x' FROM generate_series(1, 2000) g;
CREATE INDEX ON ledger (amount);

CREATE TABLE parts (id int, weight numeric) PARTITION BY RANGE (id);
CREATE TABLE parts_low PARTITION OF parts FOR VALUES FROM (0) TO (100);
CREATE TABLE parts_high PARTITION OF parts FOR VALUES FROM (100) TO (200);
INSERT INTO parts SELECT g, round(g / 8.0, g % 3) FROM generate_series(0, 199) g;

CREATE TABLE replaced AS SELECT generate_series(1, 100) AS id;
CREATE TABLE emptied AS TABLE replaced;
CREATE MATERIALIZED VIEW totals AS SELECT owner, count(*) FROM ledger GROUP BY 1;

CREATE ROLE readers;
CREATE ROLE ann LOGIN PASSWORD 'secret' IN ROLE readers;
GRANT SELECT ON ledger TO readers;

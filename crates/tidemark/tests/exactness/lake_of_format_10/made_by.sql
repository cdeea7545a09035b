-- What 2422e60 was given to write the lake beside this, of which Iceberg's metadata is not kept.
CREATE TYPE level AS ENUM ('low', 'high');
CREATE DOMAIN weights AS numeric[];
CREATE TABLE client AS
SELECT round(n * 12.125, n % 4) AS total, ARRAY[n / 8.0] AS shares, 'high'::level, 'simple'::regconfig AS language,
    ARRAY['{1.0}'::weights] AS boxes
FROM generate_series(1, 100) n;
CREATE TABLE priced AS SELECT 9.99 AS price;
CREATE TABLE plain AS SELECT 9.99::numeric(5, 2) AS price, 'a'::char(2) AS code, '1'::jsonb AS doc, '1'::json AS raw, 'n'::name;
-- tidemark checkpoint --compact

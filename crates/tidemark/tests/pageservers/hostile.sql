-- Little that is stored, and much once it is decoded. Row 1 of each table has such a value, and row 2 has not.

CREATE TYPE quoted0 AS (word text);
SELECT format('CREATE TYPE quoted%s AS (inside quoted%s)', n, n - 1) FROM generate_series(1, 14) n \gexec
CREATE CAST (bytea AS text) WITHOUT FUNCTION;

CREATE TABLE numbers (n int, v numeric[]);
INSERT INTO numbers VALUES (1, array_fill(1e4000::numeric, ARRAY[2900000])), (2, '{1}');
CREATE TABLE nulls (n int, v int[]);
INSERT INTO nulls VALUES (1, array_fill(NULL::int, ARRAY[50000000])), (2, '{1}');
CREATE TABLE documents (n int, v jsonb);
INSERT INTO documents VALUES (1, ('[' || repeat('1e131071,', 7900) || '0]')::jsonb), (2, '1');
-- Each level doubles every quotation mark.
CREATE TABLE quotes (n int, v quoted14);
SELECT format('INSERT INTO quotes VALUES (1, %s repeat(''"'', 100000) %s), (2, NULL)', repeat('ROW(', 15), repeat(')', 15)) \gexec

-- These can be read, at the cost of the query that does.
CREATE TABLE texts (n int, v text COMPRESSION lz4);
INSERT INTO texts VALUES (1, repeat('x', 100000000)), (2, 'x');
CREATE TABLE many (n int, v numeric);
INSERT INTO many SELECT n, 1e131071 FROM generate_series(1, 100000) n;
CREATE TABLE lookalikes (n int, v bytea);
INSERT INTO lookalikes VALUES (1, '\000tidemark withheld\000\\default'), (2, 'x');

-- And these are not text.
CREATE TABLE broken (n int, v text);
INSERT INTO broken VALUES (1, '\xff'::bytea::text), (2, 'x');
CREATE TABLE zeros (n int, v bpchar);
INSERT INTO zeros VALUES (1, ''::"char"::bpchar), (2, 'x');

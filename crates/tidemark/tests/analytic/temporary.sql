-- Temporary tables, for `Twins::play` as ann.
!CREATE TYPE size AS ENUM ('s', 'l'); CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE ROLE staff ROLE ann
!CREATE TABLE sale AS SELECT n::positive, n % 50 AS lane, (n % 1000 / 7.0)::numeric(12, 2) AS amount,
    (ARRAY['a', 'B'])[1 + n % 2] COLLATE "en-x-icu" AS word FROM generate_series(1, 200000) n
!CREATE VIEW sales AS SELECT count(*) FROM sale; GRANT SELECT ON sale, sales TO ann
!CREATE FUNCTION sales() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM sale'
!CREATE FUNCTION slow_sales() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM sale; END'
CREATE TEMP TABLE lanes (id) AS SELECT lane, sum(amount), min(word) FROM sale GROUP BY 1 WITH DATA
SELECT l.*, count(*), min < 'b' AND min > 'a' FROM lanes l JOIN sale ON lane = id WHERE amount * 4000 > sum GROUP BY 1, 2, 3
INSERT INTO lanes VALUES (99, 1.23456789)
SELECT * INTO TEMP copy FROM sale
UPDATE copy c SET amount = c.amount * 1.005, n = n + 1 FROM lanes WHERE lane = id AND id < 10
UPDATE copy SET word = 'once' || word FROM lanes WHERE lane = 11
DELETE FROM copy USING lanes l WHERE lane = l.id AND l.id > 40
DELETE FROM copy WHERE n IN (SELECT n FROM sale WHERE amount = 0)
UPDATE copy SET n = 0
SELECT lane, pg_typeof(n)::text, word, count(*), sum(amount), sum(n) FROM pg_temp.copy GROUP BY 1, 2, 3
UPDATE lanes SET min = lanes::text
TABLE lanes
CREATE TEMP TABLE lanes (n int)
CREATE TEMP TABLE IF NOT EXISTS lanes AS SELECT 1 / 0
CREATE TEMP TABLE twice AS SELECT 1 AS n, 2 AS n
CREATE TABLE pg_temp.hollow AS TABLE sale WITH NO DATA; TABLE hollow
-- Assignments, defaults and constraints
CREATE TEMP TABLE t (id int PRIMARY KEY, code varchar(3) NOT NULL DEFAULT 'x', pad char(2), price numeric(4, 1) DEFAULT 1.25,
    day date, size size, tags text[] COLLATE "C", doc jsonb, at timestamptz DEFAULT now(), UNIQUE (code, day))
INSERT INTO t VALUES (1, 'abc  ', 'a', 1.26, '2027-01-02', 'l', '{a}', '{"a": 1}'), (2.5, DEFAULT, 7, '2', NULL, NULL, NULL, NULL)
INSERT INTO t (day, id) SELECT '2027-01-03', 4
WITH s AS (SELECT n FROM sale WHERE n BETWEEN 10 AND 12) INSERT INTO t TABLE s
INSERT INTO t VALUES (5), (1)
INSERT INTO t (id, day) VALUES (5, '2027-01-03')
INSERT INTO t VALUES (5, 'abcd')
INSERT INTO t VALUES (5, NULL)
INSERT INTO t (id, price) VALUES (5, 1000)
INSERT INTO t (id, nothing) VALUES (5, 1)
INSERT INTO t (id, code) VALUES (5)
INSERT INTO t DEFAULT VALUES
UPDATE t SET id = 1
UPDATE t SET price = DEFAULT, pad = code WHERE id = 3
SELECT id, code, pad, price, day, size, tags, doc, at <= now() FROM t GROUP BY id
CREATE INDEX ON t (code); ANALYZE t
CREATE UNIQUE INDEX ON t (code)
-- Transactions
BEGIN; DELETE FROM t; SAVEPOINT s; DROP TABLE t; CREATE TEMP TABLE t AS SELECT 1; ROLLBACK TO s; SELECT count(id) FROM t; ROLLBACK
TRUNCATE t; SELECT 1 / 0
BEGIN; DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id; UPDATE t SET id = -id; FETCH ALL c; COMMIT
SELECT id FROM t
BEGIN; CREATE TEMP TABLE brief ON COMMIT DROP AS SELECT 1; CREATE TEMP TABLE wiped ON COMMIT DELETE ROWS AS TABLE brief; TABLE wiped; COMMIT
TABLE brief
TABLE wiped
-- A temporary table hides a lasting one, also in functions but not in views.
CREATE TEMP TABLE sale AS SELECT * FROM sale WHERE n < 3
SELECT count(*), (TABLE sales), sales(), (SELECT count(*) FROM public.sale) FROM sale
SELECT same(count(*)) FROM sale -- 0A000
SELECT count(*) FROM same(1), sale -- 0A000
SELECT slow_sales() -- 0A000
SELECT (NULL::sale).* -- 0A000
SELECT 'sale'::regclass::oid -- 0A000
SET search_path = public, pg_temp
SELECT count(*) FROM sale
DELETE FROM sale -- 25006
RESET search_path; DROP TABLE IF EXISTS sale, nothing
DROP TABLE IF EXISTS sale -- 25006
INSERT INTO public.t VALUES (1) -- 25006
INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING -- 0A000
-- Rows from the row store
CREATE TEMP TABLE slow AS SELECT same(lane), amount, 'l'::size, 'é' AS e FROM sale WHERE n < 5
INSERT INTO slow SELECT same(2.5), 1.234; INSERT INTO slow SELECT relnatts FROM pg_class WHERE relname = 'sales'
TABLE slow
SELECT same(id), code, pad, price, day, size, doc FROM t -- 0A000
CREATE TEMP TABLE plain AS SELECT id, code, pad, price, day, size, doc, ARRAY[code, NULL, '"\'''] AS list, 0.1::float8 AS f FROM t
SELECT same(lane), p.* FROM plain p JOIN sale ON n = -id ORDER BY id
WITH RECURSIVE w (n) AS (SELECT same(count(*)) FROM plain, slow UNION SELECT n FROM w) TABLE w
SELECT same(id) FROM pg_temp.plain -- 0A000
SELECT nothing FROM plain
!ALTER TYPE size RENAME VALUE 'l' TO 'large'; ALTER TYPE size ADD VALUE 'm' BEFORE 'large'
INSERT INTO plain (size) VALUES ('m'); SELECT size FROM plain ORDER BY 1
CREATE TEMP TABLE counted (id serial PRIMARY KEY, n int, k bigint GENERATED ALWAYS AS IDENTITY)
BEGIN; INSERT INTO counted (n) VALUES (1), (2); ROLLBACK
INSERT INTO counted (n) SELECT n FROM sale WHERE n < 9 ORDER BY n DESC; INSERT INTO counted (id) VALUES (99); TABLE counted
INSERT INTO counted (id) VALUES (NULL)
TRUNCATE counted RESTART IDENTITY; INSERT INTO counted (n) VALUES (1), ((TABLE sales)), (3), (4); TABLE counted
INSERT INTO counted VALUES (DEFAULT, 1) -- 0A000
UPDATE counted SET n = row_number() OVER ()
UPDATE counted SET n = generate_series(1, 2)
INSERT INTO slow VALUES (1, 1234567.89), (1, same(0.5::real)) -- 0A000
INSERT INTO hollow (lane) VALUES (1) -- 0A000
!CREATE FUNCTION optional() RETURNS bigint LANGUAGE plpgsql
    AS 'BEGIN RETURN count(*) FROM counted; EXCEPTION WHEN undefined_table THEN RETURN 0; END'
SELECT optional() -- 42P01
CREATE TEMP TABLE collated AS SELECT same(word) FROM sale -- 0A000
-- Rights
SET ROLE staff
TABLE slow
TRUNCATE slow
!REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC
CREATE TEMP TABLE more (n int)
RESET ROLE; DISCARD TEMP
TABLE slow

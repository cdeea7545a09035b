-- Users' functions in SQL, for `Twins::play` as ann. The engine itself must answer.
!CREATE SCHEMA an; CREATE SCHEMA shut; GRANT USAGE ON SCHEMA an TO ann
!CREATE TYPE size AS ENUM ('s', 'l')
!CREATE TABLE rate (cur text, day int, usd numeric(8, 4)); INSERT INTO rate VALUES ('EUR', 1, 1.1), ('EUR', 2, 1.2), ('GBP', 1, 1.3), ('JPY', 1, 0)
!CREATE TABLE sale AS SELECT n, nullif(n % 7, 3) AS k, (ARRAY['EUR', 'GBP', 'eur', NULL])[1 + n % 4]::varchar(3) AS cur,
    (n % 1000 / 7.0)::numeric(12, 2) AS amount, (ARRAY['a', 'B'])[1 + n % 2] COLLATE "en-x-icu" AS word FROM generate_series(1, 40000) n
!CREATE TABLE secret AS SELECT 1 AS n; CREATE VIEW few AS SELECT * FROM sale WHERE n <= 30
!CREATE FUNCTION plus(a int, b int DEFAULT 1) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT a + $2;'
!CREATE FUNCTION plus(a text, b text) RETURNS text LANGUAGE sql RETURN a || b
!CREATE FUNCTION first(a bigint, b bigint) RETURNS int LANGUAGE sql AS 'SELECT first.a'
!CREATE FUNCTION zeroed(a int) RETURNS int LANGUAGE sql STRICT AS 'SELECT coalesce(a, 0)'
!CREATE FUNCTION ratio(a int, b int) RETURNS int LANGUAGE sql RETURN CASE WHEN b <> 0 THEN a / b END
!CREATE FUNCTION days(day int) RETURNS int LANGUAGE sql STRICT AS 'SELECT count(*) FROM rate WHERE day <= $1 AND day = day'
!CREATE FUNCTION latest(d int) RETURNS int LANGUAGE sql BEGIN ATOMIC SELECT day FROM rate WHERE day <= d ORDER BY day DESC; END
!CREATE FUNCTION scaled(a int, d int) RETURNS int LANGUAGE sql AS 'SELECT a * (day + 1) FROM rate WHERE day <= d ORDER BY day DESC LIMIT 2'
!CREATE FUNCTION least_scaled(a int) RETURNS int LANGUAGE sql AS 'SELECT (a - 2) * day FROM rate ORDER BY 1'
!CREATE FUNCTION or_day(a int, d int) RETURNS int LANGUAGE sql AS 'SELECT coalesce(a, day) FROM rate WHERE day = d'
!CREATE FUNCTION total(a int) RETURNS int LANGUAGE sql AS 'SELECT sum(a)'
!CREATE FUNCTION an.rate(c text) RETURNS numeric LANGUAGE sql STABLE AS 'SELECT usd FROM rate WHERE cur = c ORDER BY day DESC'
!CREATE FUNCTION an.usd(amount numeric, cur text) RETURNS numeric LANGUAGE sql AS 'SELECT round(amount * an.rate(cur), 2)'
!CREATE FUNCTION same(a numeric) RETURNS numeric LANGUAGE sql AS 'SELECT a'
!CREATE FUNCTION same(a varchar) RETURNS varchar LANGUAGE sql AS 'SELECT a'
!CREATE FUNCTION round(a float8, places int) RETURNS numeric LANGUAGE sql AS 'SELECT round(a::numeric, places)'
!CREATE FUNCTION early(t text) RETURNS bool LANGUAGE sql AS $$SELECT t < 'b' AND t <> 'a' OR t < 'a'$$
!CREATE FUNCTION early_resolved(t text) RETURNS bool LANGUAGE sql RETURN t < 'a'
!CREATE FUNCTION sized(n int) RETURNS size LANGUAGE sql AS $$SELECT CASE WHEN n > 3 THEN 'l'::size ELSE 's' END$$
!CREATE FUNCTION rates(c text) RETURNS SETOF rate LANGUAGE sql STRICT AS 'SELECT * FROM rate WHERE cur = coalesce(c, cur) ORDER BY day'
!CREATE FUNCTION top(c text, count int DEFAULT 2) RETURNS TABLE (k int, total numeric) LANGUAGE sql
    AS 'SELECT k, sum(amount) FROM sale WHERE cur = c GROUP BY k ORDER BY 2 DESC, 1 LIMIT count'
!CREATE FUNCTION upto(n int) RETURNS SETOF bigint LANGUAGE sql BEGIN ATOMIC SELECT generate_series(1, n); END
!CREATE FUNCTION grouped(p int) RETURNS TABLE (c bigint) LANGUAGE sql AS 'SELECT count(*) FROM (SELECT day AS p FROM rate GROUP BY p) s'
!CREATE VIEW priced AS SELECT n, an.usd(amount, cur), plus(k), plus(cur, '!') AS loud, r.day FROM few, LATERAL (SELECT day FROM rates(cur)) r
!CREATE FUNCTION peek() RETURNS int LANGUAGE sql RETURN (TABLE secret); CREATE VIEW peeking AS SELECT peek()
!CREATE FUNCTION shut.one() RETURNS int LANGUAGE sql RETURN 1; CREATE VIEW opened AS SELECT shut.one()
!GRANT SELECT ON rate, sale, few, priced, peeking, opened TO ann
SELECT cur, sum(an.usd(amount, cur)), max(plus(k)), min(plus(cur, 'x')) FROM sale GROUP BY 1
SELECT same(amount), same(cur), round(n / 3.0::float8, 1), round(amount, 1), sized(k) FROM few
SELECT word, early(word), early_resolved(word), early(word COLLATE "C"), plus(word, '') < 'a' FROM few
SELECT an.rate(upper(cur)), count(*) FROM sale GROUP BY an.rate(upper(cur))
SELECT an.rate(upper(cur)), days(max(k)), plus(count(*)::int) FROM sale GROUP BY upper(cur)
SELECT plus(k), plus(plus(k)), k, sum(plus(k)), grouping(plus(k)) FROM few GROUP BY ROLLUP (plus(k), an.rate(cur)), k
SELECT plus(k) FROM few GROUP BY k + 1
SELECT first(k, n) FROM few GROUP BY k
SELECT first(1, count(*)), first(2, rank() OVER ()) FROM few
SELECT first(3000000000, 0)
!CREATE FUNCTION per(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT a / b * day FROM rate WHERE day = 2 AND b <> 0'
SELECT per(n, k) FROM few
SELECT per(1, 0) -- 0A000
SELECT plus(unnest(ARRAY[1, 2]))
SELECT plus(2147483647, k) FROM few
SELECT plus(k) FILTER (WHERE true) FROM few
SELECT * FROM rates('EUR') ORDER BY day
SELECT r FROM rates('GBP') r
SELECT n, r.* FROM few LEFT JOIN rates(cur) r ON true
SELECT * FROM top('EUR'), top('GBP', 1) t (a, b), upto(2), upto(1) u, plus(1, 2), grouped(9)
SELECT rate.cur, t.* FROM rate, top(cur, day) t
TABLE priced
TABLE opened
SELECT shut.one()
SELECT peek()
TABLE peeking
PREPARE p AS SELECT an.usd($1, $2), total FROM top($2, $3); EXECUTE p (10, 'EUR', 1)
-- A function may have a role and a search path of its own.
!CREATE ROLE shut; GRANT USAGE ON SCHEMA shut TO shut; CREATE TABLE shut.secret AS SELECT 2 AS n; GRANT SELECT ON secret, shut.secret TO shut
!CREATE FUNCTION knows(k int) RETURNS bool LANGUAGE sql SECURITY DEFINER AS 'SELECT EXISTS (SELECT FROM secret WHERE n = k)'
!CREATE FUNCTION pinned() RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = public, pg_temp
    AS $$SELECT n || current_setting('app.x') || peek() || session_user FROM secret$$
!CREATE FUNCTION denied() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM rate'
!CREATE FUNCTION pathless() RETURNS bigint LANGUAGE sql SET search_path = '' AS 'SELECT count(*) FROM public.rate'
!ALTER FUNCTION knows OWNER TO shut; ALTER FUNCTION pinned OWNER TO shut; ALTER FUNCTION denied OWNER TO shut
SET app.x = '!'
SELECT k, knows(k), pinned(), pathless(), current_user FROM few
SELECT knows(1 / k) FROM few -- 0A000
SELECT knows(n) FROM secret
SELECT denied()
CREATE TEMP TABLE secret AS SELECT 3 AS n
SELECT pinned()
SELECT knows(3)
DROP TABLE secret
-- A body that is text is read under the caller's search path.
!CREATE TABLE an.rate AS SELECT 'EUR' AS cur, 9 AS day, 9.9 AS usd; GRANT SELECT ON an.rate TO ann
SET search_path = an, public
SELECT rate('EUR'), latest(9)
RESET search_path
!CREATE OR REPLACE FUNCTION plus(a text, b text) RETURNS text LANGUAGE sql RETURN b || a
TABLE priced
!REVOKE ALL ON FUNCTION an.rate FROM PUBLIC
TABLE priced
-- These are left to the row store.
!CREATE FUNCTION down(n int) RETURNS int LANGUAGE sql AS 'SELECT CASE WHEN n > 0 THEN down(n - 1) END'
!CREATE FUNCTION lent() RETURNS name LANGUAGE sql SECURITY DEFINER RETURN current_user
!CREATE FUNCTION zoned() RETURNS text LANGUAGE sql SET timezone = 'Asia/Tokyo' RETURN current_setting('timezone')
!CREATE FUNCTION two() RETURNS int LANGUAGE sql AS 'SELECT 1 / 0; SELECT 2'
!CREATE FUNCTION drawn() RETURNS float8 LANGUAGE sql AS 'SELECT random() FROM rate'
!CREATE FUNCTION to_tsvector(varchar) RETURNS int LANGUAGE sql RETURN 1
SELECT plus(k), k + 1 FROM few GROUP BY ROLLUP (plus(k)), k -- 0A000
SELECT total(k) FROM few -- 0A000
SELECT days(rank() OVER ()::int) -- 0A000
SELECT down(2) -- 0A000
SELECT lent() -- 0A000
SELECT zoned() -- 0A000
SELECT two() -- 0A000
SELECT drawn() FROM few -- 0A000
SELECT ratio(1, (random() * 2)::int) -- 0A000
SELECT to_tsvector('a') -- 0A000

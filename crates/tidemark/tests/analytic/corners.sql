-- Each line is a session. It gets PostgreSQL's answer or error, or is refused.
SELECT a.k FROM a, b WHERE ROW(a.*) = ROW(b.*) ORDER BY 1;
SELECT k FROM a WHERE ROW(x) = ROW(x) ORDER BY 1;
SELECT k, ROW(x) IN (ROW(1), ROW(NULL::int)) FROM a ORDER BY 1;
SELECT * FROM records ORDER BY k;
SELECT * FROM keyed_twice ORDER BY 1;
SELECT (SELECT p.k FROM purchase GROUP BY ROLLUP (p.k) ORDER BY 1 NULLS FIRST LIMIT 1) FROM purchase p;
SELECT (k, NULL, 0)::order_line IN ((1, 3, 0)::order_line) FROM purchase;
SELECT x + 0.5, grouping(x, x::int8) FROM a GROUP BY ROLLUP (x, x::int8) ORDER BY 2, 1;
SELECT CASE x WHEN 1 THEN 'one' ELSE 'other' END, grouping(x, x = 1) FROM a GROUP BY ROLLUP (x, x = 1) ORDER BY 2, 1;
SELECT nullif(x, 1), grouping(x) FROM a GROUP BY GROUPING SETS (x, x = 1) ORDER BY 2, 1;
SELECT greatest(x, 2), grouping(x, x >= 2) FROM a GROUP BY ROLLUP (x, x >= 2) ORDER BY 2, 1;
PREPARE p (int, int) AS SELECT k + $1, k + $2 FROM a WHERE k = 1 GROUP BY ROLLUP (k + $1, k + $2) ORDER BY 1, 2; EXECUTE p (1, 1);
SELECT c FROM ci WHERE c OPERATOR(pg_catalog.=) 'a';
SELECT c OPERATOR(pg_catalog.~~) 'a' FROM ci ORDER BY c;
SELECT c FROM ci WHERE c OPERATOR(pg_catalog.=) ANY (SELECT 'a'::citext);
SELECT count(*) FROM pg_am;
SET search_path = information_schema, public; SELECT count(*) > 0 FROM tables;
SELECT 'a & b'::tsquery;
SET search_path = own, pg_catalog; SELECT '2020-1-1'::date;
SET search_path = own; SELECT * FROM json_to_record('{"a": 1}') t (a int);
SET search_path = own, pg_catalog; SELECT set_config('a.b', 'c', true);
SET search_path = own, own; SELECT current_schemas(false);
SELECT '2020-01-01 03:00 PM+02'::timestamptz;
SELECT '2014-10-26 12:00PM+05:45'::timestamptz;
SET DateStyle = 'SQL, DMY'; SELECT to_json(daterange('2020-03-04', NULL));
SELECT E'C:\\data\vendor' = 'C:\datavendor';
SET client_encoding = LATIN1; PREPARE p (varchar) AS SELECT length($1), $1 = U&'\00e9'; EXECUTE p (U&'\00e9');
PREPARE p AS SELECT date '01/02/2020'; SET DateStyle = 'ISO, DMY'; EXECUTE p;
PREPARE p AS SELECT extract(epoch FROM timestamptz '2020-01-01'); SET TimeZone = 'Asia/Tokyo'; EXECUTE p;
SELECT set_config('a.b', '1', false), set_config('a.c', current_setting('a.b', true), false);
SELECT count(DISTINCT u) FROM (SELECT gen_random_uuid() u, unnest(ARRAY[1, 2]) FROM a ORDER BY k) t;
SELECT count(*) BETWEEN 1 AND 199 FROM n WHERE EXISTS (SELECT FROM a WHERE a.k > -n.i AND random() < 0.2);
SELECT lag(p, 0, u) OVER () x FROM words ORDER BY x;
SELECT count(*) FROM words WHERE p IN ('A' COLLATE blind, 'b');
SELECT upper(p::name) FROM words WHERE p = 'é';
SELECT (SELECT count(a.tableoid) FROM b LIMIT 1) FROM a;
SELECT z IS NOT NULL FROM a LEFT JOIN (SELECT) z ON false;
SELECT 't'::boolean FROM pg_catalog.pg_am LIMIT 1;
PREPARE p (date) AS SELECT $1; EXECUTE p (20200101);
PREPARE p (interval) AS SELECT $1; EXECUTE p (1);
PREPARE p (oid) AS SELECT $1; EXECUTE p (-1::int8);
PREPARE p AS SELECT $1::code; EXECUTE p ('abcd');
PREPARE p AS SELECT json_build_object('a', $1); EXECUTE p (1);
SELECT int4(x) FILTER (WHERE k > 1) FROM a;
SELECT make_interval(days => 1, days => 2);
SELECT make_interval(years => 2, 1);
SELECT array_agg(NULL);
SELECT "/"(84, 2);
SELECT grouping(k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k,k) FROM a GROUP BY ROLLUP (k);
SELECT k FROM a WHERE lag(k, 0) OVER () > 1;
SELECT x FROM a UNION SELECT x FROM b ORDER BY x + 1;
SELECT k FROM a WHERE false LIMIT (SELECT -1);
SELECT 'a/b'::path;
SELECT '1'::elsewhere.pg_catalog.int4;
SELECT '2020-01-01T23:00:08Z'::time;
SELECT ARRAY[[[[[[[1]]]]]]];
SELECT a.k, ROW(a.*) = b FROM a JOIN b USING (k) ORDER BY 1;
SELECT '2020-01-01 03:00 Mon+02'::timestamptz;
SELECT '2020-01-01 03:00 jan+02'::timestamptz;
SELECT '2020-01-01 03:00 pm3'::timestamptz;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n, u FROM r, unnest(ARRAY[n, n]) u LIMIT 3;
SET statement_timeout = '60s'; WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n FROM r LIMIT (SELECT 3);
SELECT CASE WHEN k = 1 THEN ROW(k) ELSE ROW(date '2020-01-01') END FROM a ORDER BY k
SELECT CASE WHEN k = 1 THEN ROW(k, k) ELSE ROW(k) END FROM a ORDER BY k
SELECT to_json(ARRAY[x, y]) FROM (SELECT 1 one) x, (SELECT 1 other) y
SELECT ARRAY[a, x] FROM a, (SELECT * FROM a) x
SELECT (r).f1 FROM (VALUES (ROW(1)), (ROW(2))) v (r)
SELECT (r).* FROM (SELECT CASE WHEN k = 1 THEN ROW(k) END r FROM a) s
SELECT (ARRAY[ROW(1)])[1].f1
SELECT (lag(y) OVER ()).k FROM (TABLE a) y
SELECT ((SELECT ROW(1))).f1
SELECT (ROW(ROW(1))).f1.f1
SELECT (ROW('a')).f1
SELECT (r).f1 FROM (SELECT NULL r UNION ALL SELECT ROW(1)) s
SELECT (r).f1 FROM (SELECT ROW('a'::text) r UNION ALL SELECT ROW('b'::varchar)) s
SELECT (r).f1 FROM (SELECT ROW(1) r) x FULL JOIN (SELECT ROW(1) r) y USING (r)
WITH RECURSIVE w (r) AS (SELECT ROW(1) UNION ALL SELECT ROW((r).f1 + 1) FROM w WHERE (r).f1 < 3) TABLE w
SELECT * FROM unnest(ARRAY[ROW(1)])
SELECT r::couple FROM (SELECT ROW(k, s) r FROM a) x
SELECT other::couple FROM other
SELECT array_agg(ROW(k, s))::couple[] FROM a
SELECT x::couple FROM other LEFT JOIN (SELECT k, s FROM a) x ON k = id ORDER BY id
SELECT ARRAY[a] = ARRAY[b] FROM a, b
PREPARE p AS SELECT ROW($1)
PREPARE p AS SELECT concat($1 COLLATE "C")
SELECT count(DISTINCT CASE WHEN k > 1 THEN ROW(k) ELSE ROW(1::int8) END) FROM a
SELECT to_json(r) FROM (SELECT ROW(NULL) UNION ALL SELECT ROW('2') UNION ALL SELECT ROW(1)) s (r) ORDER BY r::text
SELECT ROW('a') UNION SELECT ROW('a')
SELECT ROW('a'::text) UNION SELECT ROW('a')
SELECT ROW(x, 'a') FROM a ORDER BY 1
SELECT count(DISTINCT (x, NULL)) FROM a
SELECT (k, s) = ANY (ARRAY[(1, 'a')]) FROM a ORDER BY k
SELECT greatest(ROW(ROW('a')), ROW(ROW('b')))
SELECT string_agg(DISTINCT 'a', ',' ORDER BY 'a')
SELECT string_agg(DISTINCT s, ',' ORDER BY ',') FROM a
PREPARE p AS WITH RECURSIVE r (t) AS (SELECT $1 COLLATE "C" UNION SELECT t FROM r) TABLE r
PREPARE p AS SELECT lag($1, 1, p) OVER () FROM d; EXECUTE p (-1)
PREPARE p AS WITH RECURSIVE r (t) AS (SELECT 'a' COLLATE "C" UNION SELECT $1 COLLATE "C" FROM r) TABLE r
PREPARE p AS SELECT $1 COLLATE "C" UNION SELECT 'b'
SELECT lag('abcd', 0, 'a'::code) OVER ()
SELECT id FROM item WINDOW w AS (ORDER BY j::json)
SELECT id FROM item WINDOW w AS (PARTITION BY j::json)
-- From here on a refusal will not do.
SELECT ARRAY[ROW(1.5, 'a'), ROW(2.25, 'b'::varchar)]
SELECT (r).f1 FROM (SELECT ROW(1.5) UNION ALL SELECT ROW(2.25)) s (r) ORDER BY 1
SELECT c FROM ci WHERE c = 'a' COLLATE "C"
SELECT 'a'::char(3) = 'a ' COLLATE "C", 'a' COLLATE "en-x-icu" < 'B', pg_typeof(coalesce('a' COLLATE "C", 'b'::varchar))
PREPARE p AS SELECT c FROM ci WHERE c = $1 COLLATE "C"; EXECUTE p ('a')
SELECT first_value('a') OVER ()
SELECT mode() WITHIN GROUP (ORDER BY 'a' COLLATE "C")
SELECT id, e FROM item JOIN LATERAL jsonb_array_elements(j) e ON jsonb_typeof(j) = 'array' AND e <> '2' ORDER BY 1;
SET statement_timeout = '60s'; WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n > 0) SELECT n FROM r WHERE n NOT IN (SELECT k FROM a) LIMIT 1;
SELECT a.k FROM a, b WHERE ROW(a.*) = ROW(b.*) ORDER BY 1;
SELECT a.k FROM a, b WHERE ROW(a.*) <> ROW(b.k, b.x, b.s) ORDER BY 1;
SELECT k, ROW(a.*) < ROW(2, 1, 'b'), ROW(x) = ROW(x), ROW(x) >= ROW(1), ROW(x) BETWEEN ROW(1) AND ROW(2) FROM a ORDER BY 1;
SELECT k, ROW(a.*) IN (SELECT * FROM b), ROW(x) NOT IN (SELECT x FROM b WHERE k < 3), ROW(x) IN (ROW(1), ROW(NULL::int)) FROM a ORDER BY 1;
SELECT a.k, a = b, ROW(a.*) IS DISTINCT FROM ROW(b.*) FROM a JOIN b USING (k) ORDER BY 1;
SELECT * FROM records ORDER BY k;
SELECT count(DISTINCT u) FROM (SELECT gen_random_uuid() u, unnest(ARRAY[1, 2]) FROM a ORDER BY k) t;
SELECT count(DISTINCT u) FROM (SELECT gen_random_uuid() u, unnest(ARRAY[1, 2]) FROM a ORDER BY 1) t;
SELECT count(DISTINCT u) FROM (SELECT random() u, unnest(ARRAY[1, 2]) FROM (SELECT * FROM a ORDER BY k) s) t;
SELECT '2020-01-01 03:00 PM+02'::timestamptz, '2020-01-01 03:00 BC-02'::timestamptz, interval 'PT', 1::numeric('5');
PREPARE p (int, text, numeric, date) AS SELECT $1, $2, $3, $4; EXECUTE p (2.0, true, 1.50, '2020-01-02');
PREPARE p AS SELECT date 'Jan 2 2020'; SET DateStyle = 'ISO, DMY'; EXECUTE p;
SELECT '03:00 PM-02'::timetz, '2020-01-01 03:00 UTC+02'::timestamptz;
SELECT set_config('a.b', '1', false), set_config('a.c', 2::text, false);
SET app.tenant = '7'; SELECT current_setting('app.tenant', true) FROM pg_catalog.pg_am LIMIT 1;
SET statement_timeout = '7h'; SELECT setting FROM pg_settings WHERE name = 'statement_timeout';
SELECT sum(n / 0) FILTER (WHERE false), sum(CASE WHEN false THEN 1 / 0 END) FILTER (WHERE false) FROM generate_series(1, 2) n
SELECT max(''::text::date) FILTER (WHERE ''::text <> ''), max(current_setting('app.none')) FILTER (WHERE false) FROM generate_series(1, 2) n
SELECT count(*), CASE WHEN 0 <> 0 THEN sum(n * (1 / 0)) FILTER (WHERE 0 <> 0) END FROM generate_series(1, 2) n
SELECT c FROM (SELECT count(*) c, sum(1 / 0) FILTER (WHERE false) FROM generate_series(1, 2) n) s
PREPARE p AS SELECT k FROM a WHERE k = $1 COLLATE "C"; EXECUTE p (1)
PREPARE p AS SELECT ROW($1, $2)::couple, $1 + 1, ARRAY[ROW($3, NULL)]::couple[]; EXECUTE p (1, 'a', 2)
WITH w AS (SELECT DISTINCT ROW(k, s) r, json_each_text('{"a": 1}')::text e FROM a) SELECT (r).*, e FROM w ORDER BY 1
SELECT (e).key, (x).e, (jsonb_each('{"b": 2}')).* FROM (SELECT json_each_text('{"a": 1}') e) x
SELECT ((array_agg(a ORDER BY k))[1]).s, (SELECT y::couple FROM (SELECT 1, 'a'::text) y) FROM a
SELECT (lag(u) OVER (ORDER BY k)).k FROM unnest(ARRAY(SELECT a FROM a)) u ORDER BY 1
SELECT ROW(k, x), k FROM a UNION ALL SELECT ROW(5, NULL), 5 UNION ALL SELECT ROW(NULL, 0.50), 6 ORDER BY 2
SELECT to_json(ARRAY[ROW(1, NULL), ROW(3, 4), NULL]), to_json(r) FROM (VALUES (ROW(NULL, 1)), (ROW(true, 2::int8))) v (r)
SELECT lag(ROW(k::int8, s), 1, ROW(0, NULL)) OVER (ORDER BY k) FROM a ORDER BY k
SELECT to_json(coalesce((SELECT ROW(v, id) FROM other WHERE id = k), ROW(NULL, NULL))) FROM a ORDER BY k
PREPARE p AS SELECT k FROM a WHERE $1 IS NULL OR k = $1
PREPARE p AS SELECT CASE WHEN $1 IS NULL THEN true ELSE k = $1 END FROM a
PREPARE p AS SELECT concat($1) FROM a WHERE s = $1
PREPARE p AS SELECT k FROM a WHERE (k = $1 OR $1 IS NULL) AND ($2::text IS NULL OR s = $2); EXECUTE p (1, NULL)
SELECT string_agg(DISTINCT s::varchar COLLATE "C", ',' ORDER BY s::varchar COLLATE "C") FROM a
SELECT string_agg(DISTINCT s COLLATE "C", ',' ORDER BY s COLLATE "C"), array_agg(DISTINCT s::varchar COLLATE "C" ORDER BY s::varchar COLLATE "C") FROM a
SELECT ROW(k, 'a'), (k, s) IN ((1, 'a'), (2, NULL)), ROW(k, 'a')::couple = ROW(1, 'a')::couple FROM a ORDER BY (k, s)
PREPARE p AS SELECT k, rank() OVER (ORDER BY k / $1) FROM a WHERE 2.5 > $1 ORDER BY k; EXECUTE p (2)
PREPARE p AS SELECT k, rank() OVER (ORDER BY $1 IS NULL, k) FROM a WHERE k = $1; EXECUTE p (2)
PREPARE p AS SELECT k FROM a WHERE date '2020-01-01' + k BETWEEN $1 AND $1 + interval '1 day' ORDER BY k; EXECUTE p ('2020-01-03')
PREPARE p AS SELECT k FROM a WHERE k * 1.0 BETWEEN $1 AND $1 + 1 ORDER BY k; EXECUTE p (1.5)
PREPARE p AS SELECT $1 FROM a WHERE k = $1
SELECT NULL, count(*), 'each' FROM a GROUP BY x UNION ALL SELECT 1, 9, 'all' ORDER BY 2, 3
SELECT 'a', NULL FROM a HAVING true
SELECT 'a' AS c, 'a', x FROM a GROUP BY c, ROLLUP (x) ORDER BY c, x
SELECT NULL FROM a GROUP BY 1 UNION SELECT 1
PREPARE p AS SELECT rank() OVER (ORDER BY k + $1) FROM a GROUP BY x
SELECT 1 FROM a WINDOW w AS (ORDER BY sum(k))
SELECT x FROM a GROUP BY x WINDOW w AS (ORDER BY k)
SELECT k, rank() OVER (v) FROM a WINDOW w AS (PARTITION BY x), v AS (w ORDER BY k), u AS (ORDER BY s) ORDER BY k
PREPARE p AS SELECT k, sum(k) OVER (w RANGE $1 PRECEDING) FROM a WINDOW w AS (ORDER BY k) ORDER BY k; EXECUTE p (1)
SELECT count(*) FROM (SELECT 'A' FROM a GROUP BY x UNION SELECT lower(c)::citext FROM ci) s
SELECT lag('2', 0, p) OVER (), lag(NULL, 1, p) OVER (), lag(p, 1, '3') OVER () FROM d
PREPARE p AS SELECT string_agg(DISTINCT s, $1 ORDER BY s) FROM a; EXECUTE p (',')
PREPARE p AS WITH RECURSIVE r (t) AS (SELECT $1::text COLLATE "C" UNION SELECT t FROM r) TABLE r; EXECUTE p ('a')
SELECT u, count(*) FROM words GROUP BY u WINDOW w AS (PARTITION BY u ORDER BY u, avg(length(p))) ORDER BY u
SELECT * FROM purchased ORDER BY 3;
SELECT * FROM filled ORDER BY n;
SELECT * FROM unlisted;

CREATE DOMAIN pos AS int CHECK (VALUE > 0); CREATE DOMAIN big AS pos; CREATE DOMAIN email AS text CHECK (VALUE LIKE '%@%' OR VALUE = 'x');
CREATE DOMAIN code AS varchar(3); CREATE DOMAIN price AS numeric(5, 2); CREATE DOMAIN tags AS text[]; CREATE DOMAIN moment AS timestamptz;
CREATE TYPE feeling AS ENUM ('glad'); CREATE DOMAIN mood AS feeling; CREATE TYPE pair AS (p pos, s text); CREATE TYPE plain AS (a int);
CREATE DOMAIN boxed AS plain;
CREATE TABLE d (n int, p pos, b big, e email, c code, price price, tags tags, at moment, mood mood, ps pos[], cs code[], pair pair, plain plain);
INSERT INTO d VALUES (1, 1, 1, 'a@b', 'abc', 1.5, '{a}', '2020-01-01', 'glad', '{1}', '{abc}', (1, 's'), ROW(1));
CREATE DOMAIN flags AS bit(4); CREATE TYPE tagged AS (b bit(2), c code, cs code[], v varchar(3)); CREATE TYPE cut AS (b bit(2), w varbit(2));
CREATE TABLE m AS SELECT B'101'::bit(3) b, B'110'::varbit(5) w, B'1011'::flags f, ARRAY[B'10']::bit(2)[] bs, 'ab'::varchar(3) v, '(10,ab,{a},ab)'::tagged t;
CREATE VIEW shown AS SELECT p FROM d; CREATE VIEW gathered AS SELECT array_agg(p) all_p FROM d;
CREATE TABLE names AS SELECT table_name FROM information_schema.tables WHERE table_name = 'd';
CREATE DOMAIN emails AS email[]; CREATE TYPE list AS (v emails, w email[], x emails[], t tags);
CREATE TABLE l AS SELECT '{x}'::emails v, '({x},{x},"{""{x}""}",{a})'::list list;

SELECT ROW(e, n, b, price, tags, mood, ps, pair, NULL::pos) FROM d
SELECT ROW(n, e::text) FROM d
SELECT ROW(n, 'a', NULL, 'a'::text) FROM d
SELECT ROW('a' COLLATE "C", e COLLATE "C") FROM d
SELECT ROW(ROW(p), ARRAY[ROW(e, c)]) FROM d
SELECT array_agg(ROW(p, e)) FROM d
SELECT x FROM (SELECT p, e FROM d) x
SELECT ROW(d, ARRAY[d]) FROM d
SELECT ROW(e) FROM d UNION ALL SELECT ROW(e) FROM d
SELECT json_each_text('{"a": 1}')
SELECT list FROM l
SELECT l FROM l
SELECT ROW(v, list) FROM l
SELECT t FROM m
SELECT ARRAY[pair] FROM d
SELECT d FROM d
SELECT shown FROM shown
SELECT array_agg(m) FROM m
SELECT b FROM m
SELECT w FROM m
SELECT f FROM m
SELECT bs FROM m
SELECT bs[1] FROM m
SELECT (t).b FROM m
SELECT ARRAY[b] FROM m
SELECT coalesce(b, b) FROM m
SELECT coalesce(b, f) FROM m
SELECT lag(b) OVER () FROM m
SELECT b, 1 FROM m UNION ALL SELECT bs[1], 2 FROM m ORDER BY 2
SELECT b::flags FROM m
SELECT (b, w)::cut FROM m
SELECT coalesce(v, (t).c) FROM m
SELECT coalesce(v, (t).v) FROM m
SELECT lag((t).c) OVER () FROM m
SELECT array_agg((t).c) FROM m
SELECT array_agg((t).v) FROM m
SELECT array_agg((t).cs[1]) FROM m
SELECT array_agg(x.c) FROM m, unnest(ARRAY[t]) x
SELECT array_agg(p) FROM d
SELECT array_agg(p::int) FROM d
SELECT array_agg(+p) FROM d
SELECT array_agg(p + 0) FROM d
SELECT array_agg(abs(p)) FROM d
SELECT array_agg(int4(p)) FROM d
SELECT array_agg(p::big) FROM d
SELECT array_agg(b::pos) FROM d
SELECT array_agg(b) FROM d
SELECT array_agg(1::pos) FROM d
SELECT array_agg(coalesce(p, p)) FROM d
SELECT array_agg(coalesce(p, 0)) FROM d
SELECT array_agg(coalesce(p, b)) FROM d
SELECT array_agg(coalesce(p, NULL)) FROM d
SELECT array_agg(greatest(p, p)) FROM d
SELECT array_agg(least(p, 1)) FROM d
SELECT array_agg(nullif(p, 2)) FROM d
SELECT array_agg(CASE WHEN n > 0 THEN p END) FROM d
SELECT array_agg(CASE WHEN n > 0 THEN p ELSE p END) FROM d
SELECT array_agg((SELECT p)) FROM d
SELECT array_agg((SELECT max(p) FROM d)) FROM d
SELECT array_agg((SELECT p FROM d LIMIT 1)) FROM d
SELECT array_agg(ps[1]) FROM d
SELECT array_agg(tags[1]) FROM d
SELECT array_agg((d).p) FROM d
SELECT array_agg((ROW(p)).f1) FROM d
SELECT array_agg(e) FROM d
SELECT array_agg(e COLLATE "C") FROM d
SELECT array_agg(lower(e)) FROM d
SELECT array_agg(e::text) FROM d
SELECT array_agg(c) FROM d
SELECT array_agg(price) FROM d
SELECT array_agg(mood) FROM d
SELECT array_agg(at) FROM d
SELECT array_agg((plain).a) FROM d
SELECT ARRAY[p, p] FROM d
SELECT ARRAY[p, n] FROM d
SELECT ARRAY[p, NULL] FROM d
SELECT ARRAY[[p], [p]] FROM d
SELECT ARRAY[ps, ps] FROM d
SELECT ARRAY[p]::int[] FROM d
SELECT ARRAY[c] FROM d
SELECT ARRAY(SELECT p FROM d)
SELECT ARRAY(SELECT e FROM d WHERE n < 0)
SELECT ARRAY(SELECT i.p FROM d i WHERE i.n = d.n) FROM d
SELECT (SELECT array_agg(d.p)) FROM d
SELECT array_agg(DISTINCT e ORDER BY e) FILTER (WHERE n > 0) FROM d
SELECT array_agg(p) OVER () FROM d
SELECT array_agg(ps) FROM d
SELECT array_agg(tags) FROM d
SELECT ps FROM d
SELECT cs FROM d
SELECT ps[1:1] FROM d
SELECT ARRAY[max(p)] FROM d
SELECT ARRAY[lag(p) OVER (), lead(p, 1, '3') OVER (), first_value(p) OVER ()] FROM d
SELECT ARRAY[lag(p, 1, 3) OVER ()] FROM d
SELECT ARRAY[mode() WITHIN GROUP (ORDER BY p), percentile_disc(0.5) WITHIN GROUP (ORDER BY p)] FROM d
SELECT percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY p) FROM d
SELECT ARRAY[p] FROM d GROUP BY ROLLUP (p) ORDER BY p
SELECT ARRAY[y] FROM (SELECT DISTINCT p x, p::int y FROM d) s
SELECT ARRAY[y] FROM (SELECT p::int x, p y FROM d) s
SELECT array_agg(p) FROM (SELECT p FROM d UNION SELECT p FROM d) s
SELECT array_agg(p) FROM (SELECT p FROM d INTERSECT SELECT n FROM d) s
SELECT array_agg(v) FROM (VALUES (1::pos), (2::pos)) s (v)
SELECT array_agg(p) FROM d JOIN d o USING (p)
SELECT array_agg(p) FROM d FULL JOIN d o USING (p)
SELECT array_agg(n) FROM d JOIN (SELECT p n FROM d) o USING (n)
SELECT array_agg(o.e) FROM d LEFT JOIN d o ON false
SELECT array_agg(u) FROM d, unnest(ps) u
SELECT array_agg(u) FROM d, unnest(ps, tags) s (u, v)
SELECT array_agg(key) FROM jsonb_each('{"a": 1}')
SELECT ARRAY[unnest(ps)] FROM d
SELECT array_agg(p) FROM shown
SELECT all_p FROM gathered
SELECT array_agg(table_name) FROM names
WITH w AS (TABLE d) SELECT array_agg(e) FROM w
WITH RECURSIVE r (p) AS (SELECT p FROM d UNION SELECT 2::pos FROM r) SELECT array_agg(p ORDER BY p) FROM r
WITH RECURSIVE r (p) AS (SELECT p FROM d UNION ALL SELECT p + 1 FROM r WHERE p < 3) SELECT array_agg(p) FROM r
SELECT array_remove(array_agg(e), NULL) FROM d
SELECT array_remove(array_agg(e), 'x') FROM d
SELECT coalesce(array_agg(e), '{}') FROM d
SELECT coalesce(array_agg(e), ARRAY[]::text[]) FROM d
SELECT coalesce(array_agg(price) FILTER (WHERE false), ARRAY[1.239]) FROM d
SELECT coalesce(ARRAY[n], ps) FROM d
SELECT ps || p FROM d
SELECT ps || 0 FROM d
SELECT ps || ARRAY[0] FROM d
SELECT ps || '{2}' FROM d
SELECT ps || '{0}' FROM d
SELECT array_append(NULL, p) FROM d
SELECT array_to_string(array_agg(e), ',') || cardinality(array_agg(p)) || to_json(array_agg(p)) FROM d
SELECT 1 = ANY (array_agg(p)) AND 'a@b' = ANY (array_agg(e)) AND array_agg(p) = '{1}' AND array_agg(e) @> '{a@b}' FROM d
SELECT array_position(array_agg(p), 1) FROM d
SELECT array_agg(p)::text[] FROM d
SELECT array_agg(p) = ARRAY[1] FROM d
SELECT concat(pg_typeof(p), pg_typeof(p + 1), pg_typeof(ps), pg_typeof(ps[1]), pg_typeof(tags), pg_typeof(ARRAY[e])) FROM d
SELECT array_append(ps, '0') FROM d
SELECT array_append(ps, NULL) FROM d
SELECT array_append(array_agg(price), '1.239') FROM d
SELECT lag(p, 1, '0') OVER () FROM d
SELECT ARRAY[lag(price, 1, '1.239') OVER ()] FROM d
SELECT ARRAY[nullif(plain::boxed, NULL::boxed)] FROM d
SELECT mood = 'glad' FROM d
SELECT max(mood) FROM d
SELECT mood::feeling = 'glad' AND ARRAY[mood] = '{glad}' AND greatest(mood, mood) IS NOT NULL FROM d
SELECT DISTINCT mood FROM d GROUP BY mood ORDER BY mood
SELECT ARRAY[price::numeric(5, 2), 1::numeric(5, 2)] FROM d
SELECT ARRAY[[c::varchar(3)]] FROM d
SELECT ARRAY[c::varchar(3), c] FROM d
SELECT ARRAY(SELECT price::numeric(4, 1) FROM d)
SELECT (ARRAY[at::timestamptz(1)])[1] FROM d
SELECT lag(price, 1, '1.239') OVER () FROM d
SELECT first_value(c) OVER () FROM d
SELECT mode() WITHIN GROUP (ORDER BY price) FROM d
SELECT unnest(cs) FROM d
SELECT nullif(price, 1) FROM d
SELECT coalesce(price, 1::numeric(5, 2)) FROM d
SELECT c FROM d UNION SELECT 'abc'::varchar(3)
WITH RECURSIVE r (a) AS (SELECT ARRAY[c::varchar(3)] FROM d UNION ALL SELECT a || a FROM r WHERE false) TABLE r
WITH RECURSIVE r (a, n) AS (SELECT price::numeric(5, 2), 1 FROM d UNION SELECT a, n + 1 FROM r WHERE n < 3) TABLE r
WITH RECURSIVE r (a) AS (SELECT c::varchar(3) FROM d UNION ALL SELECT c FROM d, r WHERE false) TABLE r
SELECT x FROM d, unnest(ARRAY[plain]) x
SELECT array_agg((r).p) FROM (SELECT d r FROM d) s
SELECT array_agg((r).n) FROM (SELECT d r FROM d) s
SELECT lag((r).c) OVER () FROM (SELECT d r FROM d) s
SELECT lag((r).v) OVER () FROM (SELECT m r FROM m) s
SELECT coalesce(v, (r).c) FROM m, (SELECT d r FROM d) s
SELECT coalesce(v, (r).v) FROM m, (SELECT m r FROM m) s
SELECT lag((r).price) OVER () FROM (SELECT o r FROM d LEFT JOIN d o ON true) s
SELECT lag((r).c) OVER () FROM (SELECT o r FROM d o (k)) s
SELECT lag((o).c) OVER () FROM d o (k)
SELECT lag((o).c) OVER () FROM d LEFT JOIN d o ON true
SELECT lag((r).f1) OVER () FROM (SELECT ROW(c, v) r FROM d, m) s
SELECT lag((r).f2) OVER () FROM (SELECT ROW(c, v) r FROM d, m) s
SELECT coalesce((a).f1, (b).f1) FROM (SELECT ROW(c) a, ROW(v) b FROM d, m) s
SELECT lag((b).f1) OVER () FROM (SELECT DISTINCT ROW(c) a, ROW(c::varchar(3)) b FROM d) s
SELECT lag((r).c) OVER () FROM (SELECT i r FROM (SELECT c FROM d) i) s
SELECT lag((r).c) OVER () FROM (SELECT j r FROM (d JOIN m ON true) j) s
SELECT lag(((r).f1).c) OVER () FROM (SELECT ROW(d) r FROM d) s
SELECT lag(c) OVER () FROM (SELECT (r).* FROM (SELECT d r FROM d) s) o
SELECT lag((r).c) OVER () FROM (SELECT d r FROM d WHERE n < 0 UNION ALL SELECT d FROM d) s
SELECT lag((r).c) OVER () FROM (SELECT d r FROM d GROUP BY d) s
SELECT lag((r).c) OVER () FROM (SELECT CASE WHEN n > 0 THEN d END r FROM d) s
SELECT lag((r).c) OVER () FROM (SELECT first_value(d) OVER () r FROM d) s
SELECT lag((r).c) OVER () FROM (SELECT (array_agg(d))[1] r FROM d) s
SELECT lag((r).c) OVER () FROM (SELECT unnest(ARRAY[d]) r FROM d) s
SELECT lag(u.c) OVER () FROM unnest(ARRAY(SELECT d FROM d)) u
SELECT lag(((SELECT d FROM d)).c) OVER ()
SELECT lag((r).c) OVER () FROM (SELECT x r FROM m, unnest(ARRAY[t]) x) s
WITH w AS (SELECT d r FROM d) SELECT lag((r).c) OVER () FROM w
WITH RECURSIVE w (r) AS (SELECT d FROM d UNION ALL SELECT r FROM w WHERE false) SELECT lag((r).c) OVER () FROM w
SELECT lag(a) OVER () FROM json_to_record('{"a": "b"}') x (a varchar(3))
SELECT (e).key FROM (SELECT jsonb_each('{"a": 1}') e) s
SELECT pg_typeof((r).c)::text FROM (SELECT d r FROM d) s
-- From here on a refusal will do.
SELECT CASE WHEN n = 2 THEN ROW(e::text) ELSE ROW(e) END FROM d
SELECT CASE WHEN n = 2 THEN ROW(e) ELSE ROW(e::text) END FROM d
SELECT CASE WHEN n = 1 THEN ROW(ps) ELSE ROW(ARRAY[n]) END FROM d
SELECT ROW((ROW('a')).f1)
SELECT ARRAY[ROW(p), ROW(b)] FROM d
SELECT ARRAY[ROW(shown), ROW(x)] FROM shown, (SELECT p FROM d) x
SELECT array_append(ARRAY[ROW(p)], ROW(n)) FROM d
SELECT array_agg(p) @> ARRAY[1] FROM d
SELECT ARRAY[tags] FROM d
SELECT ARRAY(SELECT tags FROM d)
SELECT array_agg((pair).p) FROM d
SELECT array_agg(u.p) FROM d, unnest(ARRAY[pair]) u
SELECT array_agg(p) FROM (SELECT (pair).* FROM d) s
SELECT coalesce(array_agg(p) FILTER (WHERE false), ARRAY[-max(n)]) FROM d
SELECT coalesce(array_agg(c) FILTER (WHERE false), '{abcd}') FROM d
SELECT nullif(NULL, plain) FROM d
SELECT array_agg(x) FROM d, unnest(ARRAY[plain::boxed]) x

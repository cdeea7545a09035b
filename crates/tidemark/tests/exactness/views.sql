-- A view of each construct. Those whose names begin with "refused" cannot be written as SQL, and
-- those with "rare" use SQL that the analytic endpoint may refuse.

CREATE TYPE mood AS ENUM ('sad', 'it''s ok');
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE t (gone int, a int, b varchar(10), c numeric(12, 2), d timestamptz, m mood, list int[], doc jsonb, p positive);
CREATE TABLE u (a bigint, e text);
CREATE TABLE heir () INHERITS (u);
INSERT INTO t SELECT 0, nullif(n % 5, 0), 'b' || n % 3, n / 7.0, '2027-01-04'::date + n * interval '9 hours',
    (enum_range(NULL::mood))[1 + n % 2], ARRAY[n, 2, 3], jsonb_build_object('k', n), n
FROM generate_series(1, 20) n;
INSERT INTO u VALUES (1, 'one'), (2, NULL), (9, 'nine');
INSERT INTO heir VALUES (3, 'three');

CREATE VIEW plain AS SELECT * FROM t;
CREATE VIEW odd_names (":odd name", "<>", "1", "(x)") AS SELECT a, e, a, e FROM u;
CREATE VIEW rare_only AS SELECT * FROM ONLY u;
CREATE VIEW rare_jsonb AS SELECT doc ->> 'k' AS a, jsonb_extract_path(doc, 'k') AS b, doc['k'] AS c FROM t;
CREATE VIEW of_a_view AS SELECT a + p AS n FROM plain WHERE m = 'it''s ok';
CREATE VIEW constants AS SELECT -1 AS a, 3000000000 AS b, 1.50 AS c, E'it''s \\ é\n' AS d, true AS e, NULL AS f,
    date '2027-01-04' AS g, interval '90' day AS h, timestamptz '2027-01-04 12:00+05' AS i, '{1,NULL}'::int[] AS j,
    'NaN'::float8 AS k, '\x00ff'::bytea AS l, 'ab'::char(4) AS m, '{"a": 1}'::jsonb AS n, '' AS o, concat('x', NULL, 1) AS p;
CREATE VIEW operators AS SELECT -a AS a, a / 2 AS b, c % 3 AS c, b || 1 AS d, b LIKE 'b_' AS e, b NOT ILIKE 'B1' AS f,
    a BETWEEN 2 AND 3 AS g, NOT (a > 1 AND a < 4 OR b = 'b0') AS h, a IS DISTINCT FROM 2 AS i, a IS NOT NULL AS j,
    (a > 2) IS NOT TRUE AS k, a IN (1, 2) AS l, b NOT IN ('b1', NULL) AS m, a < ALL (list) AS n, (a, p) > (2, 7) AS o,
    b SIMILAR TO 'b(1|2)' AS q, b < 'B' COLLATE "C" AS r, a IN (p, 2) AS s FROM t;
CREATE VIEW functions AS SELECT extract(year FROM d) AS a, substring(b FROM 2) AS b, trim(LEADING 'b' FROM b) AS c,
    date_trunc('day', d AT TIME ZONE 'Asia/Tokyo') AS d, coalesce(a, c) AS e, nullif(a, 2) AS f, least(a, 3, c) AS g,
    make_interval(days => a) AS h, current_date AS j, current_user AS k,
    localtimestamp(0) > '2000-01-01' AS l FROM t;
CREATE VIEW casts AS SELECT c::int AS a, c::numeric(5, 1) AS b, b::varchar(1) AS c, a::text AS d, d::timestamp(0) AS e,
    list::text[] AS f, m::text::mood AS g, p::bigint AS h, a::varchar(3)::char(2) AS i FROM t;
CREATE VIEW cases AS SELECT CASE WHEN a > 2 THEN c END AS a, CASE b WHEN 'b1' THEN 1 WHEN 'b2' THEN 2.5 ELSE 0 END AS b FROM t;
CREATE VIEW arrays AS SELECT list[1] AS a, list[2:] AS b, list[:a] AS c, ARRAY[[a], [p]] AS d, ARRAY[]::text[] AS e,
    ROW(a, b)::text AS f FROM t;
CREATE VIEW joins AS SELECT j.a, j.e, b, x.e AS x FROM (t FULL JOIN u USING (a)) j NATURAL LEFT JOIN (SELECT 2 AS a) s
    CROSS JOIN u x RIGHT JOIN (SELECT) nothing ON x.a > 2;
CREATE VIEW grouped AS SELECT b, a + 1 AS a, count(*), sum(c) FILTER (WHERE p > 3), count(DISTINCT m) AS moods,
    string_agg(p::text, ',' ORDER BY d DESC), percentile_cont(0.5) WITHIN GROUP (ORDER BY c), 7 AS seven
    FROM t GROUP BY 1, 2, 8 HAVING min(c) < 2;
CREATE VIEW grouping_sets AS SELECT a, b, m, grouping(a, b), count(*) FROM t
    GROUP BY DISTINCT ROLLUP (a, (b, m)), GROUPING SETS ((), CUBE (b));
CREATE VIEW windows AS SELECT p, rank() OVER (w ORDER BY c DESC NULLS LAST), count(*) OVER (), lag(a, 2) OVER (ORDER BY p),
    sum(a) FILTER (WHERE a > 1) OVER (ORDER BY p ROWS 2 PRECEDING),
    min(p) OVER (ORDER BY d RANGE BETWEEN '1 day' PRECEDING AND UNBOUNDED FOLLOWING),
    max(p) OVER (ORDER BY a GROUPS BETWEEN CURRENT ROW AND 1 FOLLOWING) FROM t WINDOW w AS (PARTITION BY b);
CREATE VIEW rare_exclusions AS SELECT min(p) OVER (ORDER BY a RANGE UNBOUNDED PRECEDING EXCLUDE CURRENT ROW),
    max(p) OVER (ORDER BY a GROUPS 1 PRECEDING EXCLUDE TIES), sum(p) OVER (ORDER BY a GROUPS 1 PRECEDING EXCLUDE GROUP) FROM t;
CREATE VIEW limited AS SELECT a FROM t ORDER BY c DESC, 1 OFFSET 2 LIMIT 3;
CREATE VIEW with_ties AS SELECT a FROM t ORDER BY a NULLS FIRST FETCH FIRST 5 ROWS WITH TIES;
CREATE VIEW distincts AS SELECT DISTINCT b FROM (SELECT DISTINCT ON (a) b FROM t ORDER BY a, p) s;
CREATE VIEW subqueries AS SELECT (SELECT max(e) FROM u WHERE u.a > t.a), EXISTS (SELECT FROM u WHERE u.a = t.a),
    a IN (SELECT a FROM u) AS a, a >= ALL (SELECT a FROM u WHERE a < 3) AS b, (a, b) NOT IN (SELECT a, e FROM u) AS c,
    ARRAY(SELECT a FROM u ORDER BY 1) FROM t;
CREATE VIEW laterals AS SELECT p, s.*, n, o FROM t, LATERAL (SELECT a + p AS sum) s, unnest(list) WITH ORDINALITY x (n, o);
CREATE VIEW set_operations AS (SELECT a FROM t ORDER BY p LIMIT 4) UNION ALL
    (SELECT a FROM u EXCEPT SELECT 1) INTERSECT VALUES (2), (9) ORDER BY 1 LIMIT 5;
CREATE VIEW common_tables AS WITH RECURSIVE t (n) AS (SELECT min(a) FROM u UNION SELECT n + 1 FROM t WHERE n < 5),
    doubled AS (SELECT n * 2 AS n FROM t) SELECT n, generate_series(1, 2) FROM doubled JOIN public.t ON n = a;

CREATE FUNCTION lower(int) RETURNS int LANGUAGE sql AS 'SELECT 0';
CREATE VIEW users_function AS SELECT lower(a) FROM t;
CREATE FUNCTION upper(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 0; END';
CREATE VIEW refused_function AS SELECT upper(a) FROM t;
CREATE VIEW domain_cast AS SELECT (abs(a % 100) + 1)::positive FROM t;
CREATE VIEW refused_whole_row AS SELECT u FROM u;
CREATE VIEW refused_lock AS SELECT a FROM t FOR UPDATE;

-- A view follows what it reads.
CREATE SCHEMA other;
ALTER TABLE u SET SCHEMA other;
ALTER TABLE t RENAME b TO "B ""renamed""";
ALTER TYPE mood RENAME VALUE 'it''s ok' TO 'it''s fine';

-- Plain queries on which a planner that reasons about order, constants and statistics goes wrong.
create table t as select i id, i % 3 g, i * 37 % 11 h, nullif(i * 7 % 10, 7) v from generate_series(1, 30) i
create table big as select 1000 + i id, i % 10 v from generate_series(1, 20000) i
create view web as select id, 'web'::text channel, null::int store from t

-- A sort above an OFFSET does not change which rows it keeps.
SELECT * FROM (SELECT * FROM t ORDER BY id LIMIT 5 OFFSET 5) page ORDER BY id, g
SELECT id, row_number() OVER (ORDER BY id, g) FROM (SELECT * FROM t ORDER BY id LIMIT 5 OFFSET 2) page ORDER BY 1
SELECT id FROM (SELECT id FROM t ORDER BY id DESC OFFSET 27) oldest ORDER BY id
(SELECT id FROM t ORDER BY id DESC OFFSET 27) UNION ALL SELECT 0 ORDER BY 1

-- A key that is constant in each branch still decides between them.
SELECT 'a' AS source, id FROM big UNION ALL SELECT 'b', id FROM t ORDER BY 1, 2 LIMIT 3
SELECT 1 AS priority, id, count(*) FROM big GROUP BY id UNION ALL SELECT 2, id, count(*) FROM t GROUP BY id ORDER BY 1, 2 LIMIT 3
SELECT grouping(v, id), v, id, sum(id) FROM big GROUP BY ROLLUP (v, id) ORDER BY 1, 4 DESC LIMIT 3
SELECT v, id, id FROM t UNION ALL SELECT id, v, id FROM t ORDER BY 1, 2, 3
SELECT id, v, id FROM t UNION ALL SELECT 0, 3, 0 ORDER BY 2 DESC, 1, 3

-- An aggregate is not unique for being the first column.
SELECT count(*), h, rank() OVER (ORDER BY count(*) DESC) FROM t GROUP BY h ORDER BY 1 DESC, h
SELECT * FROM (SELECT count(*) n, h FROM t GROUP BY h ORDER BY n LIMIT 100) top ORDER BY n, h
(SELECT count(*), h FROM t GROUP BY h ORDER BY 1 LIMIT 100) INTERSECT ALL SELECT 3, 1

-- A column that can have only one value may have none.
select count(distinct store) from web
select count(distinct channel) from web where id > 1000
select count(distinct g) from (select * from t order by id desc limit 10) latest where g = 100

-- A running or moving result is not sorted.
SELECT max(v) OVER (ORDER BY id) m FROM t ORDER BY m LIMIT 1
SELECT max(id) OVER (ORDER BY id DESC ROWS 2 PRECEDING) m FROM t ORDER BY m
SELECT count(v) OVER (ORDER BY v ROWS 1 PRECEDING) m FROM t ORDER BY m

-- A LIMIT does not change what a window sees.
SELECT id, sum(m) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND 2 FOLLOWING)
    FROM (SELECT id, sum(h) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND 2 FOLLOWING) m FROM t) s ORDER BY id LIMIT 2

-- Rows that differ only in where a null is have one hash.
with recursive r (k, a, b) as (values (0, 1, null::int), (0, null, 1), (0, 2, 2), (0, 3, 3) union select * from r) select * from r

-- Rows of no columns, in several partitions.
select sum(distinct 0.00) from (select id from t union all select id from big) u

-- A limit ends what would not end or would fail, and takes no room for rows that do not come.
with recursive r (n) as (select 1 union all select n + 1 from r) select n from r where n > 4 limit 2
with recursive r (n) as (select 1 union all select n + 1 from r) select exists (select from r where n = 5)
with recursive r (n) as (select 1 union all select n + 1 from r) select n from r where n not in (select id from t) limit 1
-- Otherwise PostgreSQL 18 hashes the endless side, and never answers.
set enable_hashjoin = off; set enable_mergejoin = off
with recursive r (n) as (select 1 union all select n + 1 from r) select n from r where not exists (select from t where id = n) limit 1
with recursive r (n) as (select 1 union all select n + 1 from r) select n from r left join t on id = n where id is null limit 1
set enable_hashjoin = on; set enable_mergejoin = on
with recursive r (n) as (select 1 union select n + 1 from r) select n from r where n not in (select id from t) limit 1
select 10 / (5 - n) from generate_series(1, 10) n limit 2
SELECT DISTINCT channel || id FROM web ORDER BY 1 LIMIT 2147483647

-- Conditions protect later ones in a join without an equality too.
select a.id, b.id from t a join t b on case when a.g = 0 then b.id > 28 else b.id > 50 / a.g end
select a.id, b.id from t a left join t b on a.g <> 0 and b.id > 50 / a.g
select * from (values (5), (6)) l(a) left join (values (1, 1)) r(x, y) on coalesce(r.x, l.a) = r.y where coalesce(r.x, l.a) = 5

-- What follows from the order of rows, and from how often an expression is computed.
create table o (c int, ts int, items text[])
insert into o values (1, 1, '{a}'), (1, 2, '{b,c,d}'), (2, 3, '{e,f}'), (2, 0, null)

-- Sets are made after the sort, unless it needs them.
SELECT DISTINCT ON (c) c, unnest(items) FROM o ORDER BY c, ts DESC
SELECT DISTINCT ON (c) c, unnest(items) u FROM o ORDER BY c, u DESC
select distinct on (c) c, generate_series(1, 1 + c) * 0 from o
SELECT c, generate_series(1, 10) FROM o ORDER BY ts DESC LIMIT 3 OFFSET 2
SELECT ts, generate_series(3, 1, -1), unnest(items) FROM o ORDER BY ts DESC
SELECT ts, generate_series(generate_series(2, 1, -1), 0, -1) FROM o ORDER BY ts
SELECT c, generate_series(2, 1, -1) FROM o GROUP BY c ORDER BY sum(ts), c DESC FETCH FIRST 1 ROW WITH TIES
SELECT unnest(items) FROM (SELECT * FROM o ORDER BY ts DESC) t LIMIT 4
SELECT array_agg(u) FROM (SELECT unnest(items) u FROM o ORDER BY ts DESC) t
SELECT ts, (SELECT generate_series(9, 1, -1) + b.ts FROM o b WHERE b.c = o.c ORDER BY b.ts DESC LIMIT 1 OFFSET 1) FROM o ORDER BY 1

-- A sorted subquery breaks the ties of whatever sorts it again.
select c, ts, row_number() over (partition by c) from (select * from o order by c, ts desc) t
select c, ts, lag(ts) over w, rank() over w, sum(ts) over w, array_agg(ts) over w, last_value(ts) over w
    from (select * from o order by c, ts desc) t window w as (order by c)
select c, first_value(ts) over (partition by c), count(*) over (partition by c) from (select * from o order by c, ts desc) t
select distinct on (c) c, ts from (select * from o order by c, ts desc) t
SELECT c, ts FROM (SELECT * FROM o ORDER BY c, ts DESC) t ORDER BY c
select c, ts from (select * from o order by c, ts desc) t order by c fetch first 1 row with ties
select c, row_number() over (order by c) from (select * from o order by ts desc) t group by c
select 1.0 union select 1.00 union select 1.000
select 1.00 intersect select 1.0

-- A volatile call has one value for each row.
select abs(sum(s * (1 - 2 * g))) < 1e-9 from (select grouping(c) g, sum(random()) s from o group by rollup (c)) t
select count(distinct n) from (select sum(n) n from (select grouping(c) g, count(case when random() < 0.5 then 1 end) n
    from generate_series(1, 1000) c group by rollup (c)) t group by g) t
select avg(case when random() < 0.5 then 1 end)::int from generate_series(1, 1000)
select bool_and(a = 1) from (select avg(case when random() < 0.5 then 1 end) over (partition by n % 7) a from generate_series(1, 1000) n) t

-- A subquery does not fail for a row that never reaches its branch.
select coalesce(nullif(ts, 1), (select max(b.c / (o.ts - 2)) from o b)) from o
select case when ts > 0 then (select sum(b.c / o.ts) from o b) else -1 end from o
select case when ts = 0 then false else exists (select from o b group by c having sum(b.c) / o.ts > 0) end from o
select case when (select count(*) from o where c > 9) > 0 then (select 100 / count(*) from o where c > 9) end
select case when c > 9 then (select ts from o) end from o
select case when c > 1 then (select ts from o) end from o
select sum(case when ts <> 0 then (select min(b.c / o.ts) from o b) end) from o
select case when c = 1 then 5 between symmetric ts and (select sum(b.c / o.c) from o b) end from o
select case when c > 0 then 1 else (select sum(10 / ts) from o) end from o
select case when c > 1 then 1 else (select sum(10 / ts) from o) end from o
select case when c > 1 then 1 else (select sum(10 / ts) from o where ts > 0) end from o
select case when c > 9 then (select max(q) from (select 100 / count(ts + 1) q from o) n) end from o
select coalesce(c, (select 10 / ts from o order by ts limit 1)) from o
select c, coalesce(sum(ts), (select max(10 / ts) from o)), case c when 2 then (select count(10 / c) from o) end from o group by c

-- Nor does a lateral item, for a row that the WHERE drops.
create table docs (k int, j jsonb)
insert into docs values (1, '1'), (2, '[1, 2]'), (3, '[]'), (4, null)
select k, e from docs, jsonb_array_elements(j) e where jsonb_typeof(j) = 'array' and e <> '2'
select k, e, c from docs join o on k = ts left join lateral jsonb_array_elements(j) e on true where jsonb_typeof(j) = 'array'
select c, e from o, docs cross join lateral jsonb_array_elements(j) e where jsonb_typeof(j) = 'array' and k = ts
select ts, q from o, lateral (select sum(k / ts) q from docs) s where ts <> 0
select ts, k, n from docs cross join lateral generate_series(1, k) n right join o on k = ts where k is null

-- A correlated subquery reads an array in its order, however many rows ask.
create table lists as select i, array(select (i * 31 + j * 17) % 1009 from generate_series(1, 40) j) l from generate_series(1, 900) i
select i, (select u from unnest(l) u limit 1), (select u from unnest(l) u where u > 500 limit 1 offset 2) from lists
select i, (select unnest(l) limit 1 offset 3) from lists
select i, array(select u from unnest(l) u where u % 2 = 0), array(select unnest(l)), (select string_agg(u::text, ',') from unnest(l) u) from lists
select i, u, n from lists, lateral (select u, row_number() over () n from unnest(l) u limit 2) s

-- A subquery that no row needs does not fail, wherever it stands. One that is needed does.
create table unit as select id, id - 1 as d from generate_series(1, 3) id
select (select max(case when b.id >= a.id then 1 else (select sum(10 / d) from unit) end) from unit b where b.id >= a.id) from unit a
select (select max(case when b.id > a.id then 1 else (select sum(10 / d) from unit) end) from unit b where b.id >= a.id) from unit a
select (select max(coalesce(b.id, (select id from unit))) from unit b where b.id >= a.id) from unit a
select * from unit a, lateral (select case when a.id > 0 then b.id else (select min(id) from unit where 10 / d > 1) end from unit b) l
with recursive r (n) as (select 1::int8 union all select case when n > 0 then n + 1 else (select sum(10 / d) from unit) end from r where n < 3) table r
with recursive r (n) as (select 1::int8 union all select case when n < 2 then n + 1 else (select sum(10 / d) from unit) end from r where n < 3) table r
with recursive r (n) as (select 1::int8 union all select case when n < 2 then n + 1 else (select sum(10 / id) from unit) end from r where n < 3) table r
select case when id > 0 then true else exists (select from unit where 10 / d > 20) end from unit
select case when id > 1 then true else exists (select from unit where 10 / id > 20) end from unit
select case when id > 0 then true else id in (select 10 / d from unit) end from unit
select case when id > 0 then true else id not in (select id from unit where 10 / d > 1) end from unit
select id > 0 or (select sum(10 / d) from unit) > 1, id < 0 and (select id from unit) > 1 from unit
select case when random() < 2 then 1 else (select sum(10 / d) from unit) end from unit
select case when count(*) over () > 0 then 1 else (select sum(10 / d) from unit) end from unit

-- Subqueries in the condition of an outer join, under conditions on either side.
select a.id, b.id from unit a left join unit b on coalesce(nullif(b.d, 0), (select min(id + 0) from unit)) = a.id
select a.id, b.id from unit a right join unit b on coalesce(a.id, (select id from unit)) = b.id + 1
select a.id, b.id from unit a full join unit b on a.id = b.id and case when a.id + b.id > 2 then (select sum(10 / id) from unit) end > 1
select a.id, b.id from unit a left join unit b on case when b.d > 0 then (select max(u.id / a.id) from unit u) end = b.id
select a.id, b.id from unit a left join unit b on case when a.d > 0 then (select max(u.id / b.id) from unit u) end = a.id
select a.id, b.id from unit a full join unit b on (select max(u.id) from unit u where u.id < a.id) = (select min(u.id) from unit u where u.id > b.id)
select a.id, b.id from unit a full join unit b on a.id = b.id and exists (select from unit u where u.id = a.id and u.d < b.id - 1)
select to_json(a), to_json(b) from unit a full join unit b on a.id = b.id and case when b.d > 0 then (select max(u.id / a.id) from unit u) end > 0
select (select count(*) from unit a full join unit b on a.id = b.id and a.id + b.id in (select id + o.id from unit)) from unit o
select * from unit a full join (select * from unit order by id limit 2) b on a.d = b.d and a.id * b.id not in (select d from unit) where b.id is null

-- A full join has each row of either side, though its condition would not come out the same twice.
create table picks as select n % 20 as a, n % 20 as b, n % 7 % 2 as pick from generate_series(1, 20000) n
select count(p), count(q), count(distinct q) from generate_series(0, 19) p full join generate_series(0, 19) q on p = q and (select pick from picks where a = p and b = q limit 1) = 1
select count(p), count(q), count(distinct q) from generate_series(0, 19) p full join generate_series(0, 19) q on p = q and random() < 0.5 and exists (select from picks where a = p and b = q)

-- The branches of UNION ALL come in turn, each in its own order.
(SELECT ts FROM o ORDER BY ts DESC) UNION ALL SELECT 9 UNION ALL (SELECT ts FROM o ORDER BY items, c) UNION ALL (SELECT ts FROM o ORDER BY -ts)
SELECT 9 UNION ALL ((SELECT ts FROM o ORDER BY ts DESC) UNION ALL (SELECT generate_series(7, 5, -1) UNION ALL VALUES (8), (4)))
(SELECT ts FROM o ORDER BY ts DESC) UNION ALL SELECT 9 LIMIT 3 OFFSET 2
select count(*) from big union all select 0 limit (select 1)
select array(select count(*) from big union all (select ts from o order by 1 desc) union all select 0)
select string_agg(n::text, ',') from (select count(*) n from big union all select 0) u
select n, row_number() over (), lag(n) over () from (select count(*) n from big union all select 0) u
select distinct on (k) n from (select 1 k, count(*) n from big union all select 1, 0) u
with u as (select count(*) n from big union all select 0) select array(table u union all select 5 union all table u)
select ts, (select max(id) from big where id < ts union all select -1 limit 1), array(values (c), (ts), (-c)) from o
with recursive r (n) as ((select count(*) from big union all select 0) union all select n + 1 from r where n = 0) select array(table r)
select c, count(*), sum(n), array_agg(n order by n) from (select 1 n union all select 2) u, o group by c
select n, sum(n) over (), rank() over (order by n) from (select 1 n union all select 2) u, o
select n from (select 1 n union all select 2) u, o limit 1 -- refused
select array_agg(n) from (select 1 n union all select 2) u join o on c = n -- refused
select rank() over (order by -n) from (select 1 n union all select 2) u limit 1 -- refused
SELECT ts, x FROM (SELECT * FROM o ORDER BY ts DESC) o, LATERAL (VALUES (c), (-ts)) s (x)
SELECT c, x FROM (SELECT c FROM o ORDER BY c) o, LATERAL (SELECT -c UNION ALL SELECT 0) s (x) WHERE c > 0
SELECT ts, n FROM (SELECT * FROM o ORDER BY ts DESC) o LEFT JOIN (SELECT 2 n UNION ALL SELECT 1) u ON true
select exists (select from (select 1 n union all select 2) u, o limit 1)
with recursive r (n) as (select 1 union all select n + 1 from r) select 0 union all select n from r limit 5 -- refused

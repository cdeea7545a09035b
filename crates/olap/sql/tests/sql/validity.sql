-- What PostgreSQL rejects is not answered, and what it accepts is not called wrong.
create table o (c int, ts int)
insert into o values (1, 1), (1, 2), (2, 1)
create table y as select 7 n
select (select * from (select 1 as a) t), (select t.* from (select 1 as b) t)::text, (values (1))
select v.* from o, lateral (values (o.*)) v
select v.* from o, lateral (values (o.*, 1), (1, o.*)) v
select interval '1.999999999999999999 days', interval '-0.999999999999999999 days', interval '1.999999999999999999 weeks'
select trim_scale(variance(a) * 1e1000) from unnest(array[0, 3e-500, -3e-500, 4e-500 - 1e-16383, -4e-500 + 1e-16383]) a -- refused
select variance(a) from unnest(array[9e131071, 9e131071 + 1]) a -- refused
select 1 where 2 + all (select 2)
select 1 where 2 + any (array[2])
select string_agg(distinct c::text, ',' order by c) from o
select ('{}'::int[])[1][2][3][4][5][6][7]
select ('[1]'::jsonb)[1.0]
select count(*) over w from o window w as (), w as ()
select row() = row()
select text(row(1, 2))
select * from (select 1)
select 1_000
select 0x10
select sum(j::numeric), count(j::int), count(j::float8) from unnest('{2,"null"}'::jsonb[]) j
select 'null'::jsonb::bool
select '1e 5'::numeric
select width_bucket(0.99999999999999999999999999999, 0, 1, 3), width_bucket(2999999999999999999999, 0, 3000000000000000000000, 1)
select -0x8000_0000, 0xFFFFFFFFFFFFFFFFFF, 0b1_0, 1_000.000_1e1_0, 10_000_000_000
select * from (select 1 a), (select 2 b) join (values (2)) on b = column1
select '1_000'::int
select '1_000'::numeric
select '-0x80000000'::int
select '-0x80000000'::numeric
select ' +0O_17 '::int
select ' +0O_17 '::numeric
select '0b102'::int
select '0b102'::numeric
select '0x'::int
select '0x'::numeric
select '0x_'::int
select '0x_'::numeric
select '1__0'::int
select '1__0'::numeric
select '_1'::int
select '_1'::numeric
select '1_'::int
select '1_'::numeric
select '1_.5'::int
select '1_.5'::numeric
select '1.5_5e1_0'::int
select '1.5_5e1_0'::numeric
select '0x-1'::int
select '0x-1'::numeric
select '0xFFFFFFFFFFFFFFFFFF'::int
select '0xFFFFFFFFFFFFFFFFFF'::numeric
select '0x1.5'::int
select '0x1.5'::numeric
select E'\u061'
select * from o x cross join (y x cross join lateral (select x.n) s)
select 'tomorrow EST'::timestamptz -- refused
select generate_series('2022-01-01'::timestamp, 'infinity', '1000 years') limit 1 -- refused
select count(*), min(n), max(n) from generate_series(9223372036854775807, -9223372036854775807, -4000000000000000000) n
select * from generate_series(5, 1), generate_series(1, 2, -1) b
select * from generate_series(2, 1, 3)
select * from generate_series(1, 2, 0)

with recursive x as (select * from y), y as (select 1) select * from x
with recursive x (n) as (select * from y union all select n + 1 from x where n < 3), z as (table x), y as (values (1)) table z
with recursive x as (table z), z as (table x) table x
with recursive t (j) as (with s as (select 1 i) select i from s union all select j + 1 from t where j < 3) select * from t
with recursive x (n) as (select 1 union all select x.n + 1 from y left join x on true where x.n < 3) select * from x -- refused
with recursive x (n) as (select 1 union all select max(n) + 1 from x having max(n) < 3) select * from x -- refused
with recursive x (n) as (select 1 union all select 2 from y where 1 in (select n from x)) select * from x -- refused
with recursive x (n) as (select 1 union all select n + 1 from x for update) select * from x -- refused
with recursive x (t) as (select 'a' collate "C" union all select (t || 'c') collate "POSIX" from x where length(t) < 3) select * from x

select (select count(*) from o b where b.c = o.c), count(*) from o group by (select count(*) from o b where b.c = o.c)
select c from o a left join (select 1::int8 c) b using (c) group by a.c
select c from o group by c having exists (select from o b where b.ts = max(o.ts))
select distinct (select max(b.ts) from o b where b.c = o.c) from o ORDER BY (select max(b.ts) from o b where b.c = o.c)
select exists (select from y where n > c), (select n + c from y), count(*) from o group by exists (select from y where n > c), (select n + c from y)
select c from o a full join (select 1::int8 c) b using (c) group by a.c
select c from o a full join (select 1::int8 c) b using (c) group by a.c, b.c
select (select max(o.ts) + sum(y.n) from y), (select (select count(distinct o.ts) + avg(o.ts::float8) from y) from y b) from o
select c, (select string_agg(o.ts::text, ',' order by o.ts) from y) from o group by rollup (c)
select (select sum(o.ts + y.n) from y), (select count(*) filter (where y.n > o.c) from y) from o
select (select count(*) filter (where o.c > 1) from y) from o
select c from o group by c having 2 in (select max(o.ts) from y)
select from o where exists (select from y where n = max(o.ts))
select ts, (select max(o.ts) from y) from o
select pg_advisory_unlock_all()
select 1 from o, lateral (select max(o.c) from y) s
select avg((select avg(n order by (select avg(o.c))) from y)) from o -- refused
select exists (select max(o.c) from y) from o

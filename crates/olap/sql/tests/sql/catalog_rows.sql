-- What needs a cluster: tables' row types, domains, and PostgreSQL's own opinion of a query.
create table o (c int, ts int, note text, at timestamptz)
insert into o values (1, 1, 'a "b"', '2024-03-01 12:00+05'), (1, 2, '', null), (2, 1, null, null)
create view v as select c, note from o
create domain pos as int[]
create table d (x pos[], y pos)
insert into d values (null, null)
create function twice(o) returns int language sql return $1.c * 2
set timezone = 'Asia/Kathmandu'
select row_to_json(t) from o t (x) where ts = 2
select t, (t).x, t.x, (t).* from o t (x)
select (t).c from o t (x)
select v, b from v left join o b on b.ts = 2 and v.c = 1
select r from (select o r from o) s
select s from (select * from o) s
select array_agg(o order by c, ts) from o
select pg_typeof(x), pg_typeof(y) from d

select (select grouping(c)) from o group by c -- refused
select o.twice from o -- refused
select o.thrice from o
select ts from o group by c
select * from nowhere

-- What users define: domains, composites, routines, casts and extensions.
create schema hidden
create type hidden."Size" as enum ('s', 'l')
create domain positive as numeric(6, 1) not null check (value > 0)
create domain small as positive check (value < 100)
create domain code as text collate "en-x-icu" check (value ~ '^[a-zA-Z]+$')
create type place as (city text, zip integer, at timestamptz, tags text[], net inet)
create table owned (id int, amount positive, size hidden."Size", codes code[], home place, homes place[], c code)
insert into owned values (1, 2.5, 's', '{a}', ('Oslo, N', 150, '2024-01-01Z', '{a,"b c"}', '10.0.0.1'), null, 'B'),
  (2, 300, 'l', null, (null, null, null, null, null), array[('x"y', 1, null, '{}', null)::place], 'a'), (3, 1, null, null, null, '{}', null)
select pg_typeof(id), pg_typeof(amount), pg_typeof(size), pg_typeof(codes), pg_typeof(home), pg_typeof(homes), pg_typeof(1.5), pg_typeof(2::small) from owned
select pg_typeof(count(*)) from owned
select pg_typeof(a) from (select amount a from owned) s
select 1.26::positive, '7'::small, 'abc'::code, null::code, id::small from owned
select amount::small from owned
select null::small
select (-1)::small
select 'a b'::code
select id from owned ORDER BY c
select x from (values ('B'::code), ('a')) v(x) ORDER BY 1
select (home).city, (home).zip + 1, (home).tags[2], (home).*, home is null, home is not null, to_json(home), row_to_json(home), to_jsonb(homes) from owned
select id, home, homes[1].city from owned ORDER BY home desc
select count(distinct home), count(distinct homes) from owned
select a.id, b.id from owned a join owned b on a.home < b.home
select h.* from owned, unnest(homes) h
select row('x', 1, '2024-01-01'::timestamptz, null::text[], '10.0.0.0/8'::inet)::place, to_json(o) from owned o
create type order_line as (n small)
select row(100)::order_line -- refused
create view homes as select id, (home).city, id::small s, home from owned order by c collate "C"
select * from homes
set timezone = 'Asia/Tokyo'
select home, home::text from owned
set search_path = hidden, public
select pg_typeof(size), 's'::"Size" from owned
set search_path = public

create function upper(varchar) returns text return 'mine'
create function hidden.lower(varchar) returns text return 'mine'
create function round(float8, int) returns numeric return round($1::numeric, $2)
create function length(a int, b int default 0) returns int return 0
create function plus(text, text) returns text return $1 || $2
create operator + (function = plus, leftarg = text, rightarg = text)
select upper(v) from edge
select round(f8, 1) from edge
select length(i4) from edge
select t + t from edge -- refused
select upper(t), pg_catalog.upper(v), lower(v), round(money, 1), length(t), id + 1, id + '1' from edge
create function to_int(text) returns int return 7
create cast (text as integer) with function to_int
create function to_text(mood) returns text return 'x'
create cast (mood as text) with function to_text as implicit
select t::int from edge -- refused
select texts::int[] from edge -- refused
select m || 'x' from edge -- refused
select '12'::int, id::text from edge

create extension citext
create extension pg_trgm
create extension hstore
create table person (id int, email citext, tags citext[], extra hstore, name text)
insert into person values (1, 'Ann@x.org', '{A}', 'a=>1', 'ann@x.org'), (2, 'ann@X.org', '{a}', null, 'b'), (3, 'Éva', null, null, 'éva'), (4, 'bob', null, null, null), (5, null, null, null, null)
select id, email = 'ANN@x.org', email = name, email > 'B', email like 'ann%', email ~ '^A', email in ('BOB', 'éva'), email = any ('{BOB}'), lower(email), length(email), email || 'x', email::text = 'bob' from person
select count(distinct email), count(distinct tags), max(email), lower(min(email)) from person
select a.id, b.id from person a join person b using (email)
select id, email, nullif(email, 'BOB'), coalesce(email, 'x'), coalesce(email, name), name::citext from person ORDER BY email, id
select count(*) from person group by email
select replace(email, 'a', 'b') from person -- refused
select name % 'ann' from person -- refused
select id % 2, jb -> 'a', jb ? 'a', t || t, ints @> '{1}', replace(t, 'a', 'b'), 'a' || 'b', t = 'a', v like 'a%' from edge
create view anns as select id, email from person where email = 'ANN@X.ORG' or email like 'B%'
set search_path = hidden
select * from public.anns
select id from public.person where email = 'ANN@x.org' or email = 'bob'
set search_path = public

create table measured (id int) partition by range (id)
create table low partition of measured for values from (0) to (3)
create table hidden."High" partition of measured default
insert into measured select generate_series(1, 6)
select tableoid::regclass, tableoid, count(*) from measured group by 1, 2 ORDER BY 1
select m.id, l.tableoid, l.tableoid::regclass::text from measured m left join low l using (id)

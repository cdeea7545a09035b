-- Every type's text, order, equality and casts.
select * from edge
select id, b from edge ORDER BY b, id
select id, f4, f8 from edge ORDER BY f4, f8 desc, id
select id, n from edge ORDER BY n desc nulls last, id
select id, money, wide from edge ORDER BY money nulls first, wide, id
select id, t, v, c from edge ORDER BY c, t, v, id
select id, d, ts, tstz from edge ORDER BY d, ts, tstz, id
select id, iv, tm, tz from edge ORDER BY iv, tz, tm, id
select id, m, u, bytes from edge ORDER BY m, u, bytes, id
select id, ints, texts from edge ORDER BY ints, texts, id
select count(distinct n), count(distinct f8), count(distinct iv), count(distinct c), count(distinct ints), count(distinct u) from edge
select count(*), min(id) from edge group by n
select count(*), min(id) from edge group by f4, iv
select a.id, b.id from edge a join edge b on a.n = b.money
select a.id, b.id from edge a join edge b on a.f4 = b.f8 and a.c = b.v
select a.id, b.id from edge a join edge b on a.d = b.ts
select id, i2 < i8, i4 = f8, n >= money, wide > money, n = i8, d < tstz, ts <= tstz, d > ts, c = t, c = v, v = t, m > 'calm' from edge
select id from edge where money > 1 and money <= 99999999999999.999
select id from edge where money = 2.5 or i2 = 100000 or i2 = 7::bigint or i4 < -1.5 or money = 'NaN'
select id from edge where d <= timestamp '2000-01-01' or d > timestamp '2024-02-28 12:00'
select min(i2), max(i8), min(f4), max(f8), min(money), max(money), min(n), max(n), min(t), max(c), min(d), max(ts), min(iv), max(m), max(ints), max(tz), min(v) from edge
select b::text, b::int, i2::text, f4::text, f8::text, n::text, d::text, tstz::text, iv::text, m::text, ints::text, c::text, t::char(2), t::varchar(2), u::text, t::name from edge
select i2::bigint, i4::numeric, i8::float4, i8::float8, f4::float8, f4::numeric, f8::numeric, money::float8, n::float8, money::numeric, money::numeric(15, 1), i4::bool from edge
select ts::date, tstz::date, ts::time, tstz::time(0), tm::interval, iv::time, tstz::timestamp(0), iv::interval day, iv::interval second(1), tz::time, tstz::timetz from edge
select ints::text[], ints::numeric(5, 1)[], jb::json, j::jsonb, j::text, m::text::mood from edge
select 2.5::int, 3.5::int, (-2.5)::int, 2.5::float8::int, 3.5::float8::int, 1e3, 1.50, .5e-2, 12345678901, 123456789012345678901, -2147483648, 1234.5::numeric(4, -2)
select i8::int from edge
select i4::smallint from edge
select f8::bigint from edge
select f8::real from edge
select n::int from edge where n = 'NaN'
select money::numeric(5, 2) from edge
select t::int from edge
select d::timestamp from edge
select b::date from edge
select 'x'::int
select 'purple'::mood
select 1e23::float8, 1e15::float8, 1e14::float8, 0.0001::float8, 0.00001::float8, 1e6::real, 100000::real, 9007199254740993::float8, 33554432::real
select interval '90' minute, interval '1.5' day, interval '1 day 02:03:04.567' hour, interval(1) '1.26 s', '1'::interval year
select j from edge ORDER BY j
select span from edge ORDER BY span
select row(1, 'a b', null, 2.50), (row(1, 2)).f2, row(i2, t) is null, row(i2, t) is not null from edge
select ints[1], ints[0], ints[2][1], ints[2:3], ints[:1], ints[1:2][2], texts[2], array[i2, i4], array[[1, 2], [3, i4]], array[]::text[], array['a', t] from edge
set timezone = 'America/New_York'
select tstz, tstz::date, tstz::text, d < tstz, ts = tstz, ts::timestamptz from edge where ts < '9999-01-01'
set timezone = 'Asia/Kolkata'
select tstz, '2024-01-01 12:00'::timestamptz from edge
create table worded (id int, english text collate "en-x-icu", plain text collate "C")
insert into worded values (1, 'b', 'b'), (2, 'B', 'B'), (3, 'a', 'a')
select id from worded where english = 'b' or plain > 'a'
select id from worded ORDER BY english collate "C"
select id from worded ORDER BY english
select max(e) from (select english as e from worded) s
select 'now'::timestamptz = now(), 'today'::date = current_date, 'Yesterday'::timestamp = current_date - 1, 'tomorrow'::timestamptz = (current_date + 1)::timestamptz, 'now'::timestamp = localtimestamp
create collation caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)
create collation counting (provider = icu, locale = 'en-u-kn')
select x from (values ('a10'), ('a9'), ('A9')) v(x) ORDER BY x collate counting
select count(distinct english collate caseless), count(*) filter (where english = 'A' collate caseless), lower(min(english collate caseless)) from worded
select id from worded where english > plain -- refused
select english collate "C" < plain collate "en-x-icu" from worded
select english collate "nowhere" from worded
select english collate caseless like 'a' from worded -- refused
select l > 'a' from (select lag(t) over (partition by english order by t, worded.id) l from worded, edge) s ORDER BY 1
select upper('iß' collate "tr-x-icu"), lower('ΑΣ' collate "en-x-icu"), initcap('o''neil ǆ' collate "en-x-icu"), upper('é' collate "C"), 'I' ilike 'i' collate "tr-x-icu"
select '10.0.0.1'::inet::text, '10.0.0.1'::inet, '10.0.0.1/8'::inet::cidr, '10.0.0.1'::cidr::inet, '::1'::inet || 'x', '10.1.0.0/16'::cidr << '10.0.0.0/8', '08-00-2B-01-02-03'::macaddr
select 12.345::money, '-$1,234.5'::money::numeric, 3::money / 2::money, sum(id::money), max(id::money) from edge
select '[2024-01-01,2024-02-01]'::daterange, '[2024-01-01 10:00,)'::tstzrange, '(1.0,1.00]'::numrange, array[span], to_json(span) from edge
select plain collate "default" from worded union select english from worded ORDER BY 1 -- refused

-- The ways that spare work on each row. Batches must be long for most of them, and some have a value that ends the quick way.
create table p as select i id, i % 4 g, nullif(i * 7919 % 1001, 13) - 500 n, (i % 50)::int2 s,
    (case when i = 4000 then 'NaN' when i % 97 > 0 then (i * 7919 % 200001 - 90000) / 100.0 end)::numeric(12, 2) price,
    ((i * 104729 % 50000 + 1) / 1000.0)::numeric(9, 3) kg,
    (case when i % 2000 = 0 then 1e27 + i else i * 1234567.0123 end)::numeric(34, 4) long,
    case i when 10 then 'NaN' when 1500 then 'Infinity' when 2500 then 1e40 when 3500 then 1e-30 when 4500 then null
      else round((i % 200 - 100) / 8.0, i % 5) end free,
    case i % 500 when 1 then 'NaN' when 2 then '-0' when 3 then null else (i % 1000 - 300) / 4.0::float8 end f,
    case when i % 11 > 0 then (array['Port Éa', 'PORT İb', 'north ßc', 'Straße of a long name', '', 'port_%'])[1 + i % 6] || i % 3 end city,
    'https://' || md5(i::text) || case when i % 100 = 0 then 'Ünï' else 'X' end url, (array['a', 'B ', null])[1 + i % 3]::char(3) code,
    case i when 20 then 'infinity' when 30 then '-infinity' when 40 then null else date '2023-12-20' + i % 40 end due,
    nullif(i % 5, 0) > 2 flag
  from generate_series(1, 6000) i
delete from p where id % 101 = 0

-- Conditions on one text.
select count(*), sum(id) from p where city ilike '%port%'
select id from p where lower(city) like 'port é%' and upper(code) <> 'A' and id % 7 = 0
select count(*) from p where lower(city collate "C") like '%é%' or city is null
select count(*) from p where (city like 'Port%') is not true and length(city) is distinct from 9
select count(*), min(url) from p where url ilike '%ABC%ünï' or url ilike '%00x'
select count(*) from p where n > 490 and url like '%a%' and coalesce(city, 'none') || '!' > 'o'
select sum(100 / length(city)) from p where city not like '_' and 10 / (length(city) - 1) >= 0
select a.id, b.url from p a left join p b on b.id = a.id + 1 and b.city ilike 'NORTH%' where a.code like 'B%' and a.id < 60
select upper(city), lower(city), initcap(city), upper(url) < 'HTTPS://8', count(*) from p group by 1, 2, 3, 4
select n::text, s::varchar(1), count(*) from p group by 1, 2

-- Sums of one column plus constants.
select sum(n + 1), sum(n - 2), sum(n + -3), sum(n), count(n), min(n), sum(s + 1), sum(n * 2) from p
select g, sum(s + 1::int2), sum(s + 100000), sum(s - 7::int2), avg(s + 1), sum(s + null) from p group by g
select sum(n + 1), sum(n + 2), sum(n + 3) from p where n is null
select sum(n + 1), sum(n + 2), sum(n + 3) from p where id < 0
select sum(n + 1), sum(n + 2), sum(n + 2147483147) from p
select sum(n + 1), sum(n + 2), sum(n + 2147483148) from p
select g, sum(n + 1), sum(n + 2), sum(n - 2147483149) from p group by g
select sum(s + 1::int2), sum(s + 2::int2), sum(s + 32719::int2) from p

-- Parts in common, of which some must not be computed for every row.
select sum(case when n <> 0 then 1000 / n end), max(case when n <> 0 then 1000 / n end), count(*) filter (where n <> 0 and 1000 / n > 3) from p
select id, n = 0 or 1000 / n > 3, n = 0 or 1000 / n > 4, (n + 1) * 2, (n + 1) * 2 + (n + 1) from p where id % 10 = 0
select sum(case when n <> 0 then 1000 / n end), sum(1000 / n) from p
select lower(city), count(lower(city)), max(lower(city) collate "C"), min(length(lower(city))) from p group by 1

-- CASE with quick branches.
select g, sum(case when s = 1 then price else 0 end), sum(case when s > 1 and id < 3000 then price else 0 end), sum(case when flag then 1 else 0 end),
    sum(case when id < 0 then kg else 0 end), sum(case when flag then null else n end), avg(kg) filter (where flag) from p group by g
select id, case when n < -400 then 'low' when n < 0 then null when flag then 'a text of over twelve bytes' else 'rest' end,
    case when flag then city when n > 0 then url else 'x' end, case when flag then free when s < 25 then price else long end,
    case when n > 0 then f when flag then 1 end, case when flag then due else '2000-01-01' end, coalesce(price, kg, 0), greatest(price, kg * 20), nullif(s, 3) from p

-- Short numerics.
select id, price / kg, kg / nullif(price, 0), free / kg, kg / nullif(free, 0), long / kg, kg / long, n / kg, 1 / kg from p
select id, price::float8, long::float8, (price / kg)::float8, free + price, free - kg, free * free, price / kg * 1.5, price / kg > free, free < 1.25 from p
select id, round(price, -2), round(price, -11), round(price, 1), trunc(price, -1), round(free, s - 25), ceil(free), floor(price / kg), round(long, -3), round(price / kg, 2) from p
select count(kg / n) from p
select g, sum(free), sum(price / kg), avg(kg / 3), sum(free) filter (where id > 4500) from p group by g
select id / 300, sum(free), sum(coalesce(free, 0)), sum(case when g = 0 then 1 else 0.500 end), sum(price / kg) from p group by 1
select count(*), count(distinct free), count(distinct free * 1.00), count(distinct long / 1) from p
select trim_scale(free), count(*) from p group by free
select count(*) from (select free from p intersect select price from p) both_sides
select extract(year from due), extract(month from due), date_part('dow', due), date_trunc('month', due), to_char(due, 'Mon'), count(*) from p group by 1, 2, 3, 4, 5
select count(*) from p a where id < 400 and kg > (select 1.5 * avg(kg) from p b where b.g = a.g)
select s, bool_and(flag), bool_or(flag), every(flag) filter (where g = 1) from p group by s
select corr(n, price), regr_count(price, n), regr_avgx(price, n), covar_pop(f, n), corr(n, null::int) from p where id between 4 and 99
select id, regr_avgy(n, price) over (order by id rows 1 preceding) from p where id between 90 and 99
select corr(1 / (n - n), null::float8 + f) from p where id = 503

-- Aggregates that each read the input by themselves.
select count(distinct city), count(distinct n), count(distinct price), count(*), max(url) from p
select flag, code, count(distinct city), count(distinct n) filter (where g = 1), sum(kg), max(f), array_agg(id order by id) filter (where id < 9) from p group by 1, 2
select count(distinct city), count(distinct n), max(f) from p where id < 0
select a.g, count(distinct a.s), count(distinct b.city), mode() within group (order by b.s) from p a left join p b on b.id = a.n group by 1

-- Percentiles of enough rows to be found by bands.
create view many as select i, nullif(i % 4, 3) g, case when i % 4 <> 2 and i % 17 > 0 then i::int8 * 7919 % 100003 - 30000 end n from generate_series(1, 110000) i
select percentile_cont(0.5) within group (order by n), percentile_disc(array[0, 0.001, 0.3, 1, null]) within group (order by n), percentile_cont(0.99) within group (order by n desc) from many
select g, count(*), percentile_cont(array[0.25, 0.75]) within group (order by n / 7.0::float8), percentile_disc(0.5) within group (order by (n / 100.0)::numeric(9, 2) desc) filter (where i > 999) from many group by g
select g, count(distinct n % 9), percentile_cont(0.5) within group (order by i % 2), percentile_disc(0.5) within group (order by 9007199254740992 + n % 3) from many group by g
select percentile_disc(array[0, 0.2, 0.7, 0.85, 1]) within group (order by case i % 10 when 0 then 'NaN' when 1 then 'Infinity' when 2 then '-Infinity' else n::float8 end) from many
select percentile_cont(0.5) within group (order by n) filter (where i < 0) from many
select percentile_cont(1.5) within group (order by n) from many

-- Remainders, signs, and numerics made of floats.
select id, price % 10, price % kg, mod(kg, 0.07), n % 2.5, long % kg, kg % long, free % 3, price % nullif(free, 0), -price, abs(price), -free, abs(free), abs(-long) from p
select count(*) filter (where price % 10 = 0), count(*) filter (where price / 4 = free), sum(price % 7), max(long % 1e20), count(distinct price % 3) from p
select count(kg % n) from p
select count(price % 0) from p where id in (97, 4000)
select (id - id - 9223372036854775807 - 1)::numeric % (id - id - 1), repeat('9', 38)::numeric(38) % kg, kg % null from p where id < 4
select sum(price % 3), sum(abs(price)), sum(f::numeric) from p where id < 0
select id, f::numeric, (f / 77)::numeric, (f * 1e11 / 7)::numeric, (f / 3e5)::numeric, (1e13 + id / 8.0::float8)::numeric, (10::float8 ^ (id % 24 - 8))::numeric,
    (10::float8 ^ (id % 20 - 5) * (1 - id % 7 * 2e-16))::numeric, (f / 7)::numeric(12, 3) from p
select id, free, price / kg from p ORDER BY free, price / kg, long * long, id

-- Fields of times, with and without infinite ones.
select id, extract(epoch from t), extract(year from t), extract(minute from t), extract(second from t), extract(milliseconds from t), extract(julian from t),
    extract(epoch from t::timestamptz), extract(timezone from t::timestamptz), extract(dow from due), extract(epoch from due), extract("Doy" from due)
  from (select id, due, due + id * interval '61.001 s' t from p) times
select id, extract(epoch from t), extract(century from t), extract(microseconds from t), extract(epoch from t::time), extract(hour from t::timestamptz::timetz),
    extract(epoch from i), extract(day from i), extract(second from i), extract(epoch from n * interval '300000 years 1 month 1 hour')
  from (select id, n, timestamp '0001-01-01' + n * interval '999 days 7.5 s' t, n * interval '1 month 25 hours 0.001 s' i from p) times
select extract(epoch from timestamp '294276-01-01' - id * interval '1 year') from p where id < 99
select count(extract(hour from due)) from p where id > 100
select count(extract(hour from due)), count(extract(nope from due)) from p where id = 40
select count(extract(nope from due)) from p

-- Distinct rows, which differ only in where a field ends or is null.
select count(distinct (g, city)), count(distinct (flag, s, price)), count(distinct (n, 1)), count(distinct (due, code)), count(distinct (free, g)), count(distinct (f, g)) from p
select g, count(distinct (left(u, s), substr(u, s + 1))), count(distinct (nullif(s, 0), nullif(g, 0))), count(distinct (nullif(left(u, g), ''), '' || null::text))
  from (select g, s, 'a text of more than twelve bytes' u from p) parts group by g
select count(distinct (city, flag)) filter (where n > 0), count(distinct row(decode(md5(city), 'hex'), md5(s::text)::uuid)), count(distinct row(null::int)) from p
select count(distinct (g, city)) from p where id < 0

-- Other aggregates of distinct values.
select g, sum(distinct n), avg(distinct n), count(distinct n), count(*), count(price), sum(kg), avg(s), max(url) from p group by g
select flag, string_agg(distinct city, ',' order by city desc), array_agg(distinct code), sum(distinct s), avg(distinct price), min(due) from p group by flag
select array_agg(distinct city collate "C"), array_agg(distinct lower(city)), string_agg(distinct city, s::text), jsonb_agg(distinct flag) from p where s < 2
select sum(distinct s) filter (where flag), sum(distinct s), array_agg(distinct s) filter (where s > 45), sum(distinct s + 1), sum(distinct 1) from p
select sum(distinct s), array_agg(distinct s) filter (where s > 45), count(*) filter (where flag) from p
select sum(distinct f), trim_scale(sum(distinct free) filter (where id > 4500)), sum(distinct s), corr(n, s) is null from p
select sum(distinct n), array_agg(distinct city), count(*), sum(price) from p where id < 0
select g, sum(distinct n), count(*) from p where id < 0 group by g
select g, flag, sum(distinct s), count(*), grouping(g, flag) from p group by cube (g, flag) having sum(distinct s) > 0 and g is distinct from 1
select trim_scale(free), sum(distinct s) from p group by free
select g, string_agg(distinct city, ', '), count(distinct s) filter (where flag), count(distinct (flag, code)), count(distinct free), sum(distinct 2) from p group by g
select g, string_agg(distinct v, ',' order by v desc), count(distinct v), max(v) from (select g, city::varchar v from p offset 0) typed group by g
select s, sum(distinct s), array_agg(distinct s) from p group by s
select sum(distinct 1000 / n) from p
select g, own from (select g, sum(distinct 1000 / n), sum(distinct s) own from p group by g) unread
select g, own from (select g, sum(1000 / n), sum(distinct s) own from p group by g) unread
select sum(distinct n + 2147483000), sum(distinct n::int8 * 9000000000000000) from p
select id, (select sum(distinct b.s) from p b where b.g = a.id), (select sum(distinct b.s + a.id) + count(*) from p b where b.id < 0) from p a where id < 6

-- The first element of an aggregated array.
select s, (array_agg(city order by id))[1], (array_agg(id order by n desc nulls last, id))[1], (array_agg(price order by city collate "C" desc, id))[1],
    (array_agg(free order by id desc) filter (where flag))[1], (array_agg(distinct code))[1], (array_agg(n order by id))[2], (array_agg(n order by id))[1:1] from p group by s
select (array_agg(id order by id))[1], (array_agg(id order by id) filter (where false))[1], (array_agg(array[id] order by id))[1], (array_agg(id order by id))[1][1] from p
select (array_agg(city))[1], (array_agg(city order by g))[1] from p where id < 0
select (array_agg(id))[1] from (select * from p where id < 6 order by id desc) few
select (array_agg(id order by flag))[1] from (select * from p where id < 6 order by id desc) few
select id, (array_agg(n) over (order by id rows 1 preceding))[1] from p where id < 9

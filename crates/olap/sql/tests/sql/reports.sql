-- Another business's reports, as analysts and their tools write them.
create type tier as enum ('free', 'pro', 'team')
create table account as select n id, 'User ' || n * 37 % 101 name, (array['NO', 'SE', 'DE', null])[1 + n % 4]::char(2) country,
  (enum_range(null::tier))[1 + n % 3] tier, date '2023-01-01' + n * 5 joined, nullif(n / 3, 0) invited_by, md5(n::text)::uuid token from generate_series(1, 60) n
alter table account add primary key (id)
create table event as select n::bigint id, 1 + n * 7 % 53 account_id, (array['view', 'view', 'cart', 'buy'])[1 + n * n / 3 % 4] kind,
  timestamptz '2024-03-01Z' + n * n % 9973 * interval '7 minutes' as at, ('10.' || n % 3 || '.0.' || n % 11)::inet ip, 'https://x.org/p/' || n % 9 || '?utm=' || n % 4 url,
  jsonb_build_object('ms', n * 13 % 900, 'tags', jsonb_build_array('a' || n % 3, 'b'), 'items', jsonb_build_array(jsonb_build_object('sku', 's' || n % 5, 'qty', n % 4))) props from generate_series(1, 900) n
create table sale as select n id, 1 + n * 11 % 47 account_id, date '2023-01-01' + n * 3 % 700 as day, 'cat' || n % 4 category, 'brand' || n % 7 brand, (1 + n % 5)::smallint qty,
  (n * 977 % 10000 / 100.0)::numeric(7, 2) price, (n % 8 / 8.0)::float8 discount from generate_series(1, 700) n

-- Funnels, cohorts and sessions.
with steps as (select account_id, min(at) filter (where kind = 'view') v, min(at) filter (where kind = 'cart') c, min(at) filter (where kind = 'buy') b from event group by 1)
  select count(v), count(*) filter (where c > v), round(100.0 * count(*) filter (where b > c and c > v) / nullif(count(v), 0), 1), percentile_cont(0.5) within group (order by b - v), avg(extract(epoch from b - v)) from steps
select to_char(date_trunc('month', a.joined), 'YYYY-MM') cohort, (extract(year from age(s.day, a.joined)) * 12 + extract(month from age(s.day, a.joined)))::int m, count(distinct a.id)
  from account a join sale s on s.account_id = a.id and s.day >= a.joined group by 1, 2 ORDER BY 1, 2
select account_id, session, min(at), max(at) - min(at), string_agg(kind, '>' order by at, id) from (select *, sum(fresh) over (partition by account_id order by at, id) session from
  (select *, coalesce(at - lag(at) over (partition by account_id order by at, id) > '2 days', true)::int fresh from event) a) b group by 1, 2
select d::date, count(distinct e.account_id), count(e.*) from generate_series('2024-03-01'::date, '2024-03-20', '1 day') d left join event e on e.at > d - interval '7 days' and e.at <= d group by d ORDER BY d
select d, (select count(distinct account_id) from event where at::date between d::date - 6 and d::date) from generate_series((select min(at)::date from event), (select max(at)::date from event), interval '1 week') d
select distinct on (account_id) account_id, kind, at from event ORDER BY account_id, at desc, id
select a.name, e.* from account a cross join lateral (select kind, at from event where account_id = a.id order by at desc, id limit 2) e
select a.id, x.n, y.m from account a, lateral (select count(*) n from sale where account_id = a.id) x, lateral (select max(price) m from sale where account_id = a.id and qty < x.n) y
select a.id, (select e.kind from event e where e.account_id = a.id and e.at > (select min(f.at) from event f where f.account_id = a.id and f.kind = 'cart') order by e.at, e.id limit 1) from account a
select a.id, l.price, (select count(*) from sale t where t.price > l.price and t.account_id = a.id) from account a, lateral (select price from sale where account_id = a.id order by day, id limit 2) l
select a.id, (select sum((select count(*) from event e where e.id = s.id)) from (select id from sale where account_id = a.id order by id limit 3) s) from account a
select account_id, min(day), max(day) from (select account_id, day, day - 3 * (dense_rank() over (partition by account_id order by day))::int g from sale) s group by account_id, g
with recursive tree as (select id, name, array[id] path, 0 depth from account where invited_by is null union all select a.id, a.name, path || a.id, depth + 1 from account a join tree t on a.invited_by = t.id where not a.id = any (path))
  select repeat('  ', depth) || name, path from tree ORDER BY path
with recursive up as (select id, invited_by, name::text n, 1.0 share from account where id > 50 union select a.id, a.invited_by, a.name, share / 2 from account a join up on up.invited_by = a.id) select count(*) from up -- refused
with recursive days(d) as (select date '2024-01-29' union all select (d + interval '1 day')::date from days where d < '2024-02-03') select * from days
with recursive n(i) as (select 1 union all select i + 1 from n) select * from n limit 5
with recursive r(id) as (select 3 union all select a.id from account a where a.invited_by in (select 1) and false union all select a.id from account a join r on a.invited_by = r.id) select * from r
with recursive r as (select id, invited_by from account where id = 40 union all select a.id, a.invited_by from account a join r on a.id = r.invited_by) select * from r, lateral (select count(*) from sale where account_id = r.id) s

-- Retail reports.
select category, brand, sum(price * qty), grouping(category) + grouping(brand) lvl, rank() over (partition by grouping(category) + grouping(brand), case when grouping(brand) = 0 then category end order by sum(price * qty) desc)
  from sale group by rollup (category, brand) ORDER BY lvl desc, case when grouping(category) + grouping(brand) = 0 then category end, 5, 1, 2
select coalesce(category, 'all'), category, category as again, count(*) from sale group by rollup (category)
select 'store' channel, category, count(*) from sale group by rollup (1, 2) -- refused
select channel, id, sum(n) from (select 'web' channel, id, 1 n from account union all select 'shop', account_id, qty from sale) s group by rollup (channel, id)
select brand, sum(price) * 100 / sum(sum(price)) over (partition by category), avg(sum(price)) over (partition by category order by brand rows between 1 preceding and 1 following) from sale group by category, brand
with y as (select account_id, extract(year from day) y, sum(price * qty * (1 - discount))::numeric(12, 2) t from sale group by 1, 2)
  select a.account_id, case when a.t > 0 then b.t / a.t end from y a, y b where a.account_id = b.account_id and a.y = 2023 and b.y = 2023 + 1
select count(*) from (select account_id from sale where qty = 1 intersect select account_id from event where kind = 'buy' except select id from account where tier = 'free') s
select id from sale s where price > 1.2 * (select avg(price) from sale where category = s.category) and (exists (select from event where account_id = s.account_id and kind = 'buy') or s.qty in (select id from account))
select brand, stddev_samp(qty) / avg(qty), mode() within group (order by qty), percentile_disc(array[0.25, 0.75]) within group (order by price), sum(discount), round(corr(price, qty)::numeric, 6) from sale group by 1
select rank(50.0) within group (order by price), dense_rank(3) within group (order by qty desc), percent_rank(2) within group (order by qty), cume_dist(2) within group (order by qty) from sale
select width_bucket(price, 0, 100, 5) b, numrange(min(price), max(price), '[]'), repeat('*', (count(*) / 20)::int), to_char(sum(price), 'FM$999,990.00'), sum(price)::money from sale group by 1 ORDER BY 1
select id, sum(price) over (partition by category order by day range between interval '30 days' preceding and current row), ntile(4) over (order by price, id) from sale
select day, count(*) filter (where qty > 2) over w, max(price) over w, array_agg(id) over (order by id rows 2 preceding) from sale window w as (order by day)
select t, count(a.id) from unnest(enum_range(null::tier)) t left join account a on a.tier = t and a.id < 3 group by t ORDER BY t
select enum_first(null::tier), enum_last(tier), enum_range('pro', null::tier), enum_range(null, tier) from account
select cbrt(price), cbrt(discount), ||/ 27.0, to_number('1,234.50', '9,999.99'), to_number(' -12.3', '999D99'), to_number('$1,000', 'L9G999'), to_number(price::text, '9999.9'), to_number('20240131', '99999999') from sale
select * from sale ORDER BY price desc, id fetch first (select count(*) / 100 from sale) rows only
select count(*) from sale where (category, brand) in (('cat1', 'brand2'), ('cat0', 'brand0')) or (day, id) > ('2024-06-01', 5)
select count(distinct (category, brand)), count(distinct row(qty)), array_agg(distinct category), jsonb_agg(distinct brand), string_agg(distinct brand, ', ' order by brand desc), (array_agg(price order by day desc, id))[1] from sale
select (s.category, s.qty) < (t.category, t.qty), s = t, s is distinct from t, row(s.*) = row(t.*) from sale s join sale t on t.id = s.id + s.id % 2
select count(*) > 0 from sale where coalesce(random(), 0) >= 0 and random() between 0 and 1 and case floor(random()) when 0 then true end -- refused
select count(*) > 0 from sale tablesample bernoulli (100)

-- Events with JSON and text.
select i ->> 'sku', sum((i ->> 'qty')::int), avg((props ->> 'ms')::numeric) from event, jsonb_array_elements(props -> 'items') i where props @> '{"tags": ["b"]}' group by 1
select x.sku, sum(x.qty) from event, jsonb_to_recordset(props -> 'items') as x(sku text, qty int, absent date) group by 1
select r.* from event, jsonb_to_record(props) as r(ms numeric, tags jsonb) where id < 4
select * from json_to_recordset('[{"a": 1, "b": "x"}, {"b": null}]') as r(a int, b varchar(3))
select count(*) filter (where props @? '$.items[*] ? (@.qty > 2)'), count(*) filter (where props @@ '$.ms < 100'), max(jsonb_path_query_first(props, '$.items[0].sku') #>> '{}') from event
select (jsonb_each(props)).*, (jsonb_each_text(props)).key from event where id = 1
select json_agg(t order by id), jsonb_object_agg(id, to_jsonb(t) - 'id') from (select id, name, joined from account where id < 4) t
select a.id, coalesce(json_agg(s order by s.id) filter (where s.id is not null), '[]') from account a left join sale s on s.account_id = a.id and s.id < 30 group by a.id
select substring(url from 'utm=(\d+)'), split_part(url, '/', 3), (regexp_match(url, '/p/([0-9]+)'))[1], regexp_replace(url, '(\?.*)?$', ''), url similar to '%/p/[1-3]%', count(*) from event group by url
select network(set_masklen(ip, 16)), count(*), min(ip), host(max(ip)) from event where ip << '10.0.0.0/8' group by 1 ORDER BY 1
select url ilike any (array['%P/1%', '%utm=3']), url ~ '(?<=p/)1' from event where id < 3 -- refused
select date_bin('15 minutes', at, '2024-01-01'), at at time zone 'Europe/Oslo', at at time zone 'PST', at at time zone 'CET', to_char(at, 'IYYY-"W"IW Dy HH12:MI AM'), extract(isodow from at), at::time, date(at) from event where id < 40
select array_to_string(array(select unnest(array[3, 1]) order by 1), '-'), string_agg(token::text, ',' order by id) from account where id < 3

-- What tools emit.
select cast(trunc(extract(year from "s"."day")) as integer) as "yr:day:ok", sum(cast("s"."qty" as bigint)) from "public"."sale" "s" group by 1 having (count(1) > 0)
select (date_trunc('day', cast("day" as timestamp)) + (-extract(dow from "day") * interval '1 day')), cast(sum(price) as float) / nullif(count(*), 0) from sale group by 1
select cast((date_trunc('week', ("public"."event"."at" + interval '1 day')) + interval '-1 day') as date), count(*) from "public"."event" where "at" >= cast((now() + interval '-30000 day') as date) group by 1
select "_"."name" from (select "name", "joined" from "public"."account" "$Table") "_" where "_"."joined" >= date '2023-02-01' and "_"."name" is not null ORDER BY "_"."name", "_"."joined" limit 1000001
select floor(extract(epoch from at) / 3600) * 3600 as "time", count(*) from event where at between '2024-03-01T00:00:00Z' and '2024-03-03T00:00:00.000Z' group by 1 ORDER BY 1
select coalesce(cast((sum(distinct (cast(floor(coalesce(price, 0) * (1000000 * 1.0)) as decimal(65, 0))) + ('x' || md5(id::varchar))::bit(64)::bigint::decimal(65, 0) * 18446744073709551616) - sum(distinct ('x' || md5(id::varchar))::bit(64)::bigint::decimal(65, 0) * 18446744073709551616)) as double precision) / 1000000, 0) from sale
select position('1' in name), overlay(name placing 'x' from 2), trim(both 'U' from name), name || country, country = 'NO', char_length(country), case country when 'NO' then 1 end, to_char(joined, 'FMMonth DD, YYYY'), joined - '2023-01-01', (joined, joined + 9) overlaps (date '2023-02-01', interval '1 month') from account
select 'Jan 5, 2024'::date, '5 January 2024 10:00 PM'::timestamp, '20240105'::date, '1/5/2024'::date, '2024/01/05'::date, 'P1M2D'::interval, (3 || ' days')::interval, 'epoch'::timestamp, '2024-01-05 10:00 Europe/Oslo'::timestamptz
select true where 1 = 0 limit all
select id::text::uuid from account where false
select pg_size_pretty(sum(id) * 100000), sind(30), hashtext('a') is null from event -- refused
with recursive r(id, tier, path) as (select id, tier, array[id] from account where id = 40 union select a.invited_by, a.tier, path[:2] || a.id from account a join r using (id)) select * from r
select id, avg(price) over (order by id rows 29 preceding), sum(nullif(price, price * (id / 9 % 2))::numeric(7, 2)) over (order by id rows between 3 preceding and 1 preceding) from sale

-- Aggregates, grouping and windows.
select count(*), count(amount), sum(amount), sum(serial), sum(price), sum(ratio), sum(weight), avg(amount), avg(serial), avg(price), avg(ratio), avg(weight) from item
select shop, count(*), sum(amount), sum(serial), sum(price), avg(price / nullif(amount, 0)), min(color), max(at), max(ratio), bool_and(sold), bool_or(sold), bit_or(amount), bit_and(id) from item group by shop
select count(*), sum(id), avg(n), min(t), array_agg(id), string_agg(t, ','), stddev(id), bool_and(id > 0) from nothing
select count(*) from nothing group by id
select sum(i4), sum(i8), avg(i8), sum(wide), avg(wide), sum(money), avg(money), sum(n) from edge
select b, sum(n), avg(n), sum(money), sum(iv), avg(iv), avg(f4), stddev(n), var_pop(money) from edge where n < 1e50 and n > -5 and money < 'NaN' and iv < '9 years' and abs(f4) < 1e9 group by b
select sum(f8) from edge where f8 > 1e300 and f8 < 'Infinity'
select shop, stddev(amount), variance(price), stddev_pop(ratio), var_pop(serial), stddev_samp(1) from item group by 1
select stddev(f8), var_pop(f8), avg(f8), corr(f8, id), covar_pop(f8, id), covar_samp(id, f8), regr_slope(f8, id), regr_intercept(f8, id), regr_r2(f8, id), regr_count(f8, id), regr_sxx(f8, id) from edge where abs(f8) < 1e100
select color, count(distinct shop), sum(distinct amount), avg(distinct ratio), count(*) filter (where sold), sum(100 / amount) filter (where amount <> 0), array_agg(distinct shop) filter (where id > 100) from item group by color
select shop, string_agg(color, ', ' order by id desc), array_agg(price order by day nulls first, id), string_agg(distinct color, '/'), array_agg(array[id, shop] order by id) from item group by shop
select string_agg(name, ',') from (select name from shop order by rent desc, id) s
select shop, percentile_cont(0.5) within group (order by price), percentile_disc(0.9) within group (order by color desc), mode() within group (order by amount), percentile_cont(array[0, 0.33, 1]) within group (order by weight) from item group by shop
select percentile_cont(0.3) within group (order by iv) from edge where iv < '29 days'
select percentile_cont(2) within group (order by price) from item
select shop % 3 as third, shop % 3 + 1, count(*) from item group by third having count(*) > 30 and min(id) > 0 ORDER BY 1
select s.id, s.name, sum(price) from shop s join item on item.shop = s.id group by s.id
select 1 from item having count(*) > 1
select 1 from item having true
select m, sold, sum(amount), grouping(m, sold) from item group by rollup (m, sold)
select m, sold, ratio, count(distinct shop), sum(distinct amount) from item group by cube (m, sold), ratio
select id, t, count(*) from nothing group by grouping sets ((id, t), (), ())
select m, count(*) from item group by distinct rollup (m), rollup (m) having grouping(m) = 1 or m > 'sad'
select distinct color, sold from item ORDER BY 1 desc, 2
select distinct ratio, weight > 0 from item
select distinct on (shop) shop, id from item ORDER BY shop, price desc, id
select distinct on (shop) shop from item ORDER BY id
select distinct color from item ORDER BY id
select color, count(*) from item
select id from item where count(*) > 1
select sum(count(*)) from item
select id from item group by 5
select id, row_number() over (order by price, id), rank() over w, dense_rank() over w, percent_rank() over w, cume_dist() over w, ntile(7) over (order by id) from item window w as (partition by shop order by amount)
select id, lag(price) over w, lead(color, 2) over w, lag(amount, 1, -99) over w, lead(price, -1, id) over w, first_value(ratio) over w, last_value(color) over w, nth_value(id, 3) over w from item window w as (partition by m order by id)
select id, sum(price) over (), avg(amount) over (partition by shop), sum(ratio) over (order by day), count(*) over (order by shop, sold), max(ratio) over (order by id), count(*) filter (where sold) over (partition by m) from item
select id, sum(price) over w, avg(ratio) over w, min(color) over w, sum(amount) over w, count(price) over w, max(weight) over w, array_agg(amount) over w, stddev(amount) over w, bool_or(sold) over w from item window w as (order by id rows between 2 preceding and 1 following)
select id, sum(price) over w, min(amount) over w, sum(amount) over w, count(*) over w, first_value(id) over w, last_value(id) over w from item window w as (partition by shop order by id rows between 3 following and 5 following)
select id, sum(price) over (order by id rows between current row and unbounded following), max(amount) over (order by id rows between 5 preceding and 2 preceding), sum(amount) over (order by shop groups between 1 preceding and current row) from item
select id, count(*) over (order by amount range between 2 preceding and 1 following), sum(price) over (order by day desc range interval '7 days' preceding), sum(id) over (order by price range between 10.5 preceding and current row), count(*) over (order by at range '5 hours' preceding) from item
select id, count(*) over (order by d range between '1 day' preceding and '1 day' following), count(*) over (order by i8 range 5 preceding), rank() over (order by n), count(*) over (partition by f8 order by iv) from edge where d < '9999-01-01' and d > '0001-01-01' or d in ('infinity', '-infinity') or d is null
select shop, sum(price), sum(sum(price)) over (order by shop), rank() over (order by count(*) desc) from item group by shop
select id, row_number() over () from (select id from item order by serial, id) s
select * from (select id, row_number() over (partition by shop order by id desc) as n from item) s where n <= 2
select id from item where row_number() over () = 1
select sum(id) over (order by id rows 1 preceding exclude current row) from item
select id, rank() over (order by m >= 'calm' desc nulls last), count(*) over (partition by i4 > 0) from edge
select sum(id) over (order by id rows between 1 preceding and 2 preceding) from item
select m, m from item group by cube (1, 2) -- refused
select id, count(*) over (order by id / 3 range between 4 preceding and 1 preceding), sum(id) over (order by serial desc range between 1 following and 900 following), count(*) over (order by id / 150 range between unbounded preceding and 0 preceding) from item
select count(*) over (order by shop range between 4 preceding and 1 preceding) from item
select id, count(*) over (partition by weight * 'NaN'::float8), sum(id) over (partition by weight * 'NaN'::float8), 0::float8, '-0'::float8 from item
select id, sum(price) over (order by at range '1 month 2 days' preceding), count(*) over (order by weight desc range between 0.5 preceding and 0.25 following exclude ties) from item
select count(*) over (order by id range -1 preceding) from item
select id, rank() over (), row_number() over () from (select id from shop order by id desc) s
select id from shop ORDER BY id desc limit (select count(*) from shop where region = 'north') offset (select 1)
select id from shop limit (select -1)
select id, array(select i.id from item i order by i.id limit s.id % 3) from shop s

-- Joins, subqueries, set operations and WITH.
select i.id, s.name from item i join shop s on s.id = i.shop and s.rent > i.price
select i.id, s.name from item i left join shop s on s.id = i.shop and s.region = 'north' and i.sold where i.id < 50
select i.id, s.id from item i right join shop s on s.id = i.shop and i.id < 20 where i.id is null or s.id > 3
select i.id, s.id from item i full join shop s on s.id = i.shop and i.id < 20
select a.id, b.id from shop a left join shop b on a.rent < b.rent - 700
select count(*) from shop a, shop b, item c where a.parent = b.id and c.shop = a.id
select count(*) from shop cross join item
select * from shop join nothing using (id)
select * from shop a full join (select id + 10.0 as id, region from shop) b using (id)
select * from shop natural left join (select id, color from item) i
select j.* from (shop a join shop b using (region)) j where name is null
select a.id, x from shop a left join (select id, 1 as x from shop where id < 4) b using (id)
select a.id, b.id from shop a join shop b on a.region is not distinct from b.region and a.parent = b.parent
select a.id, b.id from shop a left join shop b on b.parent = a.id and b.rent > (select avg(rent) from shop)
select a.id, b.id from shop a left join item b on b.shop = a.id and b.id = (select max(id) from item where shop = a.id)
select * from shop a left join shop b on false
select 1 from shop, shop
select id from shop where exists (select from item where shop = shop.id and price > 195)
select id from shop where not exists (select from item where shop = shop.id and price > rent / 4)
select id, exists (select from item where shop = shop.id), id in (select shop from item), parent not in (select shop from item where shop > 2), id in (select id from nothing) from shop
select id from shop where id not in (select shop from item)
select id from shop where parent not in (select id from nothing)
select id from shop where id in (select amount from item where item.shop = shop.parent) or region is null
select id, rent > all (select price from item where shop = s.id), rent < any (select price * 3 from item), (id, parent) in (select shop, amount from item), (id, parent) not in (select id, parent from shop where id < 5) from shop s
select id, (select count(*) from item where shop = s.id), (select max(price) + s.rent from item where shop = s.id), (select name from shop where id = s.parent), (select count(*) from item where shop > s.id having count(*) > 100) from shop s
select id, (select id from item where shop = s.id order by price desc nulls last, id limit 1 offset 1), array(select id from item where shop = s.id and id < 60 order by id desc) from shop s
select id from item i where price > (select avg(price) from item where shop = i.shop)
select (select id from item where shop = s.id) from shop s
select case when id > 12 then (select id from item where shop = s.id) end from shop s
select (select id, name from shop)
select id, (select count(*) from item i where i.shop = s.id and exists (select from shop p where p.id = i.amount and p.region = s.region)) from shop s
select id, (select sum(x) from (select s.id as x union all select amount from item where id = s.id union select s.parent) u) from shop s
select shop, (select name from shop s where s.id = shop), sum((select rent from shop s where s.id = amount)) from item group by shop having sum(price) > (select avg(rent) from shop)
select (select 1) in (select id from shop), (select max(id) from shop) + (select min(id) from item)
select s.id, top.* from shop s, lateral (select id, price from item where shop = s.id order by id limit 2) top
select s.id, t.* from shop s left join lateral (select color, count(*), rank() over (order by color) from item where shop = s.id group by color) t on t.count > 3
select s.id, n from shop s, generate_series(1, s.parent) n
select id, u.* from edge, unnest(ints, texts) with ordinality u
select id, unnest(ints), generate_series(1, 2) from edge
select * from generate_series(1, 5) with ordinality as g (n, place) ORDER BY place
select shop from item union select parent from shop ORDER BY 1
select price from item union all select 1 union all select null union all select rent from shop
select null, 'a' union select 1, 'b'
select shop from item intersect select parent from shop
select shop, sold from item intersect all select amount, sold from item
select shop from item except select parent from shop
select amount, ratio from item except all select shop, ratio from item
(select id from shop order by id desc limit 2) union (select id from item order by id limit 2) ORDER BY id desc limit 3
select id from shop union select name from shop
values (1, 'a'), (2.50, null), (null, 'c') ORDER BY 1
select * from (values (1, (select max(id) from shop)), (2, 3)) v (a, b)
select id from item ORDER BY price desc nulls last, id limit 5 offset 3
select id from item ORDER BY id offset 315
select shop from item ORDER BY shop fetch first 3 rows with ties
select id from item limit 0
select id from item limit -1
select from shop
select s::text from shop s
table shop
with big as (select * from item where price > 150), n as (select count(*) from big) select big.id, n.count from big, n
with t (a, b) as (select shop, sum(weight) from item group by 1) select x.a, y.a from t x join t y on x.b < y.b
with some_rows as (select id from item limit 7) select count(*) from some_rows a join some_rows b using (id)
with recursive n (i) as (select 1 union all select i + 1 from n where i < 10) select sum(i) from n
with recursive tree as (select id, 0 as depth, array[id] as path from shop where parent is null union all select s.id, depth + 1, path[1:1] from shop s join tree on s.parent = tree.id) select * from tree
with recursive r (i) as (select 0 union select (i + 3) % 7 from r) select * from r
create view dear as select id, price * 2 as double from item where price > 100
select * from dear where id < 50
select id from item where id = 1 or id = 2 and (select true)
select i.id, s.name from item i join shop s on s.id = i.shop where s.id = 3 and i.price > (select avg(price) from item)
select id from item order by price limit 0
select a.id, (select count(*) from shop b full join item i on i.shop = b.id and i.amount = a.parent where b.rent > a.rent or b.id is null) from shop a
select id, (with near as (select * from item where shop = s.id) select count(*) from near a join near b using (color)) from shop s
select id, (select sum(amount) filter (where amount > s.parent) from item group by rollup (sold) order by 1 limit 1) from shop s
select id, (select max(x) from (select n as x from edge where edge.id = e.id) s) from edge e where (select e.f8::text) is not distinct from f8::text and (select e.n)::text is not distinct from n::text
with recursive walk (id, total) as (select id, rent from shop where id > 12 union all select parent, coalesce(total, 0)::numeric(6, 1) from walk join shop using (id)) select * from walk
with recursive walk (id) as (select 1 union all select w.id + 1 from walk w, (select id from shop order by id limit 3) s where s.id = w.id) select * from walk
with recursive top as (select id from shop order by id limit 4), walk (id) as (select min(id) from top union all select top.id + 1 from walk join top using (id)) select * from walk
select a.id, b.id, rank() over (order by a.shop nulls first) from (select * from item where shop = 3) a full join shop b on a.amount = b.id
select b.shop, a.id from shop a left join (select * from item where shop = 3 and id < 60) b on b.amount = a.id ORDER BY 1, 2
select one, count(*) from item left join (select id, 1 as one from shop) s on s.id = amount group by one ORDER BY one
with t as (select * from item where shop = 3 and id < 150) select a.id, b.id, rank() over (partition by b.shop order by b.amount nulls first) from t a full join t b on a.shop = b.amount and a.sold

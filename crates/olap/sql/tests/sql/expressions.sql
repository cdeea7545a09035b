-- Arithmetic, logic and conditional expressions.
select i2 + i4::bigint, i2 / 2, i4 % 3, i8 / 3, -money, money + 1, money * i2, money - 0.005, wide + wide, wide * money, n + money, n * n, n - i8 from edge
select money / nullif(i2, 0), n / 3, 1 / nullif(n, 0), n % 7, money % 0.07, wide / 7, n / nullif(money, 0), i8 / 7.0 from edge
select f4 + 1, f4 * 0.5::real, f8 / 2, -f8, abs(f4), f4 + f8 from edge where abs(f8) > 1e-300 and abs(f4) > 1e-30
select i2 + i2 from edge
select i4 * 2 from edge
select i8 - 1 from edge
select i4 / -1 from edge
select -i8 from edge
select 1 / i4 from edge
select 1 / f8 from edge where f8 = 0
select 1 / n from edge
select f8 * 10 from edge
select 1 / 0 from nothing
select i2 & 5, i4 | 1, i8 # 3, ~i2, i4 << 33, i8 >> 2, i2 << 15 from edge
select id from edge where i4 <> 0 and 100 / i4 > 1
select id from edge where i4 = 0 or 100 / i4 > 1
select id, i4 <> 0 and 100 / i4 > 1, case when i4 = 0 then null else 100 / i4 end, coalesce(1, 1 / i4), case when false then 1 / 0 end from edge
select x from (select 100 / i4 as x from edge where i4 <> 0) s where x > 0
select b and i2 > 0, b or i2 > 0, not b, b is true, b is not false, b is unknown, i2 is distinct from i4, n is not distinct from money, i2 is distinct from null from edge
select i4 in (0, 1, null), i4 not in (0, 1), i2 in (1, 2, 3, 4, 5, 6, 7), t in ('a', 'b', 'c', 'd', 'e', null), n in (1, 2.5), i8 in (i2, i4), money not in (1, 2, 3, 4, 2.5, 100) from edge
select u in ('ffffffff-ffff-ffff-ffff-ffffffffffff'), m in ('sad', 'calm'), f8 in (0, 1, 2, 3, 4, 'NaN'), c in ('a', 'b', 'c', 'd', 'e'), d in ('2000-01-01', 'infinity') from edge
select i4 between 0 and 100, i4 not between symmetric 100 and 0, n between i2 and i4, t between 'A' and 'b' from edge
select i4 = any(ints), i4 <> all(ints), i2 < any('{1,7}'), t = any(array['a', 'abc']), t = any(texts), 1 = any('{}'), i4 > all(array[0, null]), i4 = any(null::int[]) from edge
select (i2, i4) = (0, 0), (i2, i4) <> (1, 1), (i2, i4, i8) < (1, 1, 2), (i2, t) >= (0, 'a'), (i2, i4) in ((0, 0), (1, 1)), (i2, t) is distinct from (0, '') from edge
select case when b then money else 0 end, case when b then money end, case i2 when 0 then 'zero' when 1 then 'one' end, case when b then i2 else f4 end, case when b then c else v end from edge
select coalesce(i2, i4, 0), coalesce(money, 0), coalesce(money, 0.00), coalesce(t, v, 'none'), coalesce(d, ts) is null, nullif(i2, 0), nullif(money, 1), nullif(c, 'a'), nullif(i2, 1.0) from edge where d < '3000-01-01'
select greatest(i2, i4), least(money, n), greatest(f4, f8), least(t, 'b'), greatest(null, m), least(iv, '30 days') from edge
select null, 'a', 1 as "One", true, 1::int, id, (id), id::text, (select 1), (select id), exists(select), array[1], row(1), case when b then id end, case when b then 1 else id end, edge.id from edge
select case when b then 1 else 'x'::text end from edge
select 1 where 1
select nowhere from edge
select id from edge, item
select x.id from edge
select * from nowhere
select 1 = 'a'::text
select 1 +
select xmlelement(name a) -- refused
select ctid from edge -- refused
select no_such_function(1) -- refused
select null::int + 1 / i4 from edge

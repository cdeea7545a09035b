-- A collation reaches the constructs that are rewritten to others.
create collation any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false)
create table words (plain text, loose text collate any_case, english text collate "en-x-icu")
insert into words values ('box', 'box', 'x'), ('box', 'Box', 'x'), ('Bob', 'BOX', 'x'), ('ann', 'crate', 'x'), ('Ann', 'Crate', 'x')

select count(*) from (select loose from words except all select plain from words) s
select count(*) from (select loose from words intersect all select plain from words) s
select count(*) from (select plain from words except all select loose from words) s
select count(*) from (select 1, array[loose] from words except all select 1, array[plain] from words) s
SELECT nullif(plain, english) FROM words ORDER BY 1
SELECT nullif(array[plain], array[english]) FROM words ORDER BY 1
select count(distinct nullif(plain, loose)), count(*) filter (where nullif(plain, english) < 'b') from words
select plain, nullif(plain, '' collate "C") < english from words
select plain, nullif(english, '' collate "C") < 'Y' from words

-- Distinct values that differ only in their case, or that a collation sorts otherwise than their bytes.
select upper(string_agg(distinct loose, ',') collate "C"), array_agg(distinct english), string_agg(distinct plain, ',' order by plain desc), count(*) from words
select array_agg(distinct english), count(distinct loose), count(distinct plain), min(english), max(plain collate "en-x-icu") from words
select lower(loose), array_agg(distinct plain collate "en-x-icu") from words group by loose
select english, string_agg(distinct plain, '') from words group by english ORDER BY english
select (array_agg(plain order by english, plain))[1], (array_agg(english order by english desc))[1] < 'B', (array_agg(loose order by plain))[1] = 'A' from words
select array_agg(distinct plain collate "en-x-icu"), array_agg(distinct plain), count(distinct (plain, length(english))) from words
select count(distinct (loose, 1)) from words -- refused

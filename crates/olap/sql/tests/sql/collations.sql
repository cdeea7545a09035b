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

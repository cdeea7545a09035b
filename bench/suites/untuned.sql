-- g_two_texts
SELECT status, way, count(*), sum(price), avg(pieces) FROM shipment GROUP BY 1, 2;
-- g_week
SELECT date_trunc('week', sent_at), count(*), sum(price) FROM shipment WHERE status <> 'lost' GROUP BY 1;
-- g_depot
SELECT depot_id, sum(pieces), max(price) FROM shipment WHERE way = 'sea' GROUP BY 1;
-- g_city
SELECT city, count(*), sum(price), min(kg), max(kg) FROM shipment GROUP BY 1;
-- g_client
SELECT client_id, count(*) n, count(discount) FROM shipment GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10;
-- g_day_way
SELECT sent_at::date, way, sum(kg) FROM shipment GROUP BY 1, 2;
-- g_segment
SELECT segment, count(*), count(discount), sum(price) FROM shipment JOIN client c ON c.id = client_id GROUP BY 1;
-- plain_sums
SELECT sum(price), max(kg), avg(km) FROM shipment;
-- ilike_few
SELECT count(*) FROM shipment WHERE city ILIKE '%port a%';
-- lower_like_few
SELECT count(*), sum(price) FROM shipment WHERE lower(city) LIKE 'north%';
-- regex_few
SELECT count(*) FROM shipment WHERE city ~ '^(Port|Saint) [0-9]+[a-f]';
-- upper_group
SELECT upper(left(city, 7)), count(*) FROM shipment GROUP BY 1;
-- concat_group
SELECT status || '/' || way, sum(pieces) FROM shipment GROUP BY 1;
-- ilike_many
SELECT count(*) FROM visit WHERE url ILIKE '%help.site1%';
-- like_many
SELECT count(*) FROM visit WHERE url LIKE '%abc%';
-- split_many
SELECT split_part(url, '/', 3), count(*) FROM visit GROUP BY 1;
-- regexp_replace
SELECT regexp_replace(url, '^https?://(?:www\.)?([^/]+)/.*$', '\1') host, avg(ms) FROM visit GROUP BY 1;
-- lengths
SELECT avg(length(url)), max(strpos(url, '?')), min(substring(url, 9, 12)) FROM visit;
-- top_urls
SELECT url, count(*) n FROM visit GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10;
-- agents
SELECT CASE WHEN agent LIKE '%Mobile%' THEN 'phone' WHEN agent LIKE '%Linux%' THEN 'linux' ELSE 'other' END, count(*) FROM visit GROUP BY 1;
-- json_fields
SELECT tags ->> 'lang', sum((tags ->> 'items')::int) FROM visit GROUP BY 1;
-- shifted_sums
SELECT sum(depot_id + 1), sum(depot_id + 2), sum(depot_id + 3), sum(depot_id + 4), sum(depot_id + 5), sum(depot_id + 6), sum(depot_id + 7), sum(depot_id + 8), sum(depot_id + 9), sum(depot_id + 10), sum(depot_id + 11), sum(depot_id + 12), sum(depot_id + 13), sum(depot_id + 14), sum(depot_id + 15), sum(depot_id + 16), sum(depot_id + 17), sum(depot_id + 18), sum(depot_id + 19), sum(depot_id + 20), sum(depot_id + 21), sum(depot_id + 22), sum(depot_id + 23), sum(depot_id + 24), sum(depot_id + 25), sum(depot_id + 26), sum(depot_id + 27), sum(depot_id + 28), sum(depot_id + 29), sum(depot_id + 30) FROM shipment;
-- pivot
SELECT depot_id % 10, sum(CASE WHEN pieces = 1 THEN price ELSE 0 END), sum(CASE WHEN pieces = 2 THEN price ELSE 0 END), sum(CASE WHEN pieces = 3 THEN price ELSE 0 END), sum(CASE WHEN pieces = 4 THEN price ELSE 0 END), sum(CASE WHEN pieces = 5 THEN price ELSE 0 END), sum(CASE WHEN pieces = 6 THEN price ELSE 0 END), sum(CASE WHEN pieces = 7 THEN price ELSE 0 END), sum(CASE WHEN pieces = 8 THEN price ELSE 0 END), sum(CASE WHEN pieces = 9 THEN price ELSE 0 END), sum(CASE WHEN pieces = 10 THEN price ELSE 0 END), sum(CASE WHEN pieces = 11 THEN price ELSE 0 END), sum(CASE WHEN pieces = 12 THEN price ELSE 0 END) FROM shipment GROUP BY 1;
-- filters
SELECT way, count(*) FILTER (WHERE is_urgent), sum(price) FILTER (WHERE is_urgent), avg(kg) FILTER (WHERE status = 'lost'), count(*) FILTER (WHERE price > 5000) FROM shipment GROUP BY 1;
-- bands
SELECT CASE WHEN price < 100 THEN 'small' WHEN price < 1000 THEN 'middling' WHEN price < 5000 THEN 'large' ELSE 'huge' END, count(*) FROM shipment GROUP BY 1;
-- net
SELECT way, sum(price * (1 - coalesce(discount, 0))), sum(price * (1 - coalesce(discount, 0)) * 1.2), avg(price * pieces) FROM shipment GROUP BY 1;
-- quotient_float
SELECT max((price / kg)::float8) FROM shipment;
-- quotient_avg
SELECT way, avg(price / kg) FROM shipment GROUP BY 1;
-- quotient_filter
SELECT count(*) FROM shipment WHERE price / pieces > 1000;
-- quotient_round
SELECT sum(round(price / nullif(pieces, 0), 0)) > 0 FROM shipment;
-- rounded
SELECT round(price, -2), count(*) FROM shipment GROUP BY 1;
-- floored
SELECT floor(km / 500), count(*) FROM shipment GROUP BY 1;
-- corr
SELECT corr(price, kg), stddev(price) FROM shipment;
-- regression
SELECT way, regr_slope(price, km), regr_intercept(price, km), var_samp(km), stddev(pieces) FROM shipment GROUP BY 1;
-- float_math
SELECT sum(sqrt(km) * pieces), avg(ln(km + 1)), max(power(km, 2)) FROM shipment;
-- int_math
SELECT sum(client_id % 7 * pieces + depot_id / 3), max(abs(depot_id - pieces)) FROM shipment;
-- extremes
SELECT sum(greatest(price, kg * 20)), sum(least(pieces, 5)) FROM shipment;
-- hours
SELECT extract(dow FROM sent_at), extract(hour FROM sent_at), count(*) FROM shipment GROUP BY 1, 2;
-- months_of_date
SELECT extract(year FROM due), extract(month FROM due), sum(price) FROM shipment GROUP BY 1, 2;
-- trunc_hour
SELECT date_trunc('hour', seen_at), avg(ms) FROM visit GROUP BY 1;
-- trunc_date
SELECT date_trunc('month', due)::date, count(*) FROM shipment GROUP BY 1;
-- lateness
SELECT avg(due - sent_at::date), count(*) FILTER (WHERE due > sent_at + interval '30 days') FROM shipment;
-- epochs
SELECT avg(extract(epoch FROM seen_at - timestamp '2025-01-01')) FROM visit;
-- as_text
SELECT count(*) FROM shipment WHERE client_id::text LIKE '%77';
-- in_list
SELECT count(*), sum(kg) FROM shipment WHERE depot_id IN (3, 17, 44, 120, 300) OR status IN ('lost', 'in transit') AND is_urgent;
-- distinct_by_group
SELECT way, count(DISTINCT client_id) FROM shipment GROUP BY 1;
-- distinct_several
SELECT count(DISTINCT city), count(DISTINCT depot_id), count(DISTINCT client_id) FROM shipment;
-- distinct_beside
SELECT status, count(DISTINCT depot_id), avg(km), count(*) FROM shipment GROUP BY 1;
-- pairs
SELECT client_id, depot_id, sum(price) s FROM shipment GROUP BY 1, 2 ORDER BY s DESC, 1, 2 LIMIT 10;
-- rollup
SELECT status, way, sum(price), count(*) FROM shipment GROUP BY ROLLUP (status, way);
-- cube
SELECT status, way, is_urgent, avg(kg) FROM shipment GROUP BY CUBE (status, way, is_urgent);
-- median
SELECT way, percentile_cont(0.9) WITHIN GROUP (ORDER BY km) FROM shipment GROUP BY 1;
-- text_extremes
SELECT depot_id, min(city), max(status), bool_or(is_urgent) FROM shipment GROUP BY 1;
-- names
SELECT c.id, name, country, sum(price) s FROM shipment JOIN client c ON c.id = client_id GROUP BY 1, 2, 3 ORDER BY s DESC, 1 LIMIT 10;
-- above_average
SELECT count(*) FROM shipment s WHERE price > (SELECT 1.5 * avg(price) FROM shipment o WHERE o.depot_id = s.depot_id);
-- sessions
SELECT count(*) FROM (SELECT seen_at - lag(seen_at) OVER (PARTITION BY client_id ORDER BY id) gap FROM visit) x WHERE gap > interval '1 day';
-- moving
SELECT max(s) FROM (SELECT stddev(ms) OVER (ORDER BY id ROWS 20 PRECEDING) s FROM visit) x;
-- wide_sums
SELECT sum(i1), avg(d1), sum(i2), avg(d2), sum(i3), avg(d3), sum(i4), avg(d4), sum(i5), avg(d5), sum(i6), avg(d6), sum(i7), avg(d7), sum(i8), avg(d8), sum(i9), avg(d9), sum(i10), avg(d10), sum(i11), avg(d11), sum(i12), avg(d12), sum(i13), avg(d13), sum(i14), avg(d14), sum(i15), avg(d15), sum(i16), avg(d16) FROM reading;
-- wide_groups
SELECT plant, sum(i1), max(d1), sum(i2), max(d2), sum(i3), max(d3), sum(i4), max(d4), sum(i5), max(d5), sum(i6), max(d6), sum(i7), max(d7), sum(i8), max(d8), sum(i9), max(d9), sum(i10), max(d10), sum(i11), max(d11), sum(i12), max(d12), sum(i13), max(d13), sum(i14), max(d14), sum(i15), max(d15), sum(i16), max(d16) FROM reading GROUP BY 1;
-- wide_row_sum
SELECT t2, avg(d1 + d2 + d3 + d4 + d5 + d6 + d7 + d8 + d9 + d10 + d11 + d12 + d13 + d14 + d15 + d16) FROM reading GROUP BY 1;
-- wide_keys
SELECT t1, t2, t3, t4, count(*) FROM reading GROUP BY 1, 2, 3, 4;
-- wide_pattern
SELECT * FROM reading WHERE t16 LIKE '%47' AND t15 LIKE '%44' ORDER BY id LIMIT 20;
-- wide_top
SELECT * FROM reading ORDER BY d1 + d2 DESC, id LIMIT 20;
-- wide_any
SELECT count(*) FROM reading WHERE t5 = 'state 11' OR t6 = 'state 11' OR t7 = 'state 11' OR t8 = 'state 11' OR t9 = 'state 11' OR t10 = 'state 11' OR t11 = 'state 11' OR t12 = 'state 11';
-- share_of_group
SELECT depot_id, sum(price) / sum(sum(price)) OVER () FROM shipment GROUP BY 1;
-- latest_of_each
SELECT count(*), sum(price) FROM (SELECT DISTINCT ON (client_id) client_id, price FROM shipment ORDER BY client_id, sent_at DESC, id) x;
-- top_of_each
SELECT sum(price) FROM (SELECT price, row_number() OVER (PARTITION BY depot_id ORDER BY price DESC, id) n FROM shipment) x WHERE n <= 3;
-- ranked
SELECT count(*) FROM (SELECT rank() OVER (PARTITION BY way ORDER BY kg DESC) n FROM shipment) x WHERE n <= 10;
-- seconds_apart
SELECT way, max(extract(epoch FROM sent_at)), min(extract(epoch FROM sent_at)) FROM shipment GROUP BY 1;
-- hours_late
SELECT avg(extract(epoch FROM seen_at - timestamp '2024-06-01') / 3600) FROM visit;
-- minutes
SELECT extract(minute FROM seen_at), count(*) FROM visit GROUP BY 1;
-- as_float
SELECT sum(price::float8 * km), avg(kg::float8 / pieces) FROM shipment;
-- rounded_float
SELECT round(km::numeric, -3), count(*) FROM shipment GROUP BY 1;
-- percent
SELECT way, sum(price * discount / 100), sum(100.0 * pieces / 40) FROM shipment GROUP BY 1;
-- absent
SELECT count(*) FROM client c WHERE NOT EXISTS (SELECT 1 FROM shipment WHERE client_id = c.id AND status = 'lost');
-- not_in
SELECT count(*) FROM shipment WHERE client_id NOT IN (SELECT id FROM client WHERE segment = 'public');
-- both_tables
SELECT count(*) FROM (SELECT client_id FROM shipment INTERSECT SELECT client_id FROM visit) x;
-- outer_counts
SELECT n, count(*) FROM (SELECT c.id, count(s.id) n FROM client c LEFT JOIN shipment s ON s.client_id = c.id AND s.is_urgent GROUP BY 1) x GROUP BY 1;
-- by_country
SELECT country, way, avg(price), max(kg) FROM shipment JOIN client c ON c.id = client_id WHERE segment <> 'trade' GROUP BY 1, 2;
-- sum_distinct
SELECT way, sum(DISTINCT pieces), avg(DISTINCT depot_id) FROM shipment GROUP BY 1;
-- listed
SELECT way, string_agg(DISTINCT status, ',' ORDER BY status) FROM shipment GROUP BY 1;
-- commonest
SELECT way, mode() WITHIN GROUP (ORDER BY depot_id) FROM shipment GROUP BY 1;
-- spread
SELECT depot_id, stddev(price), variance(kg) FROM shipment GROUP BY 1;
-- running
SELECT max(s) FROM (SELECT sum(price) OVER (PARTITION BY depot_id ORDER BY id) s FROM shipment) x;
-- against_group
SELECT count(*) FROM (SELECT price, avg(price) OVER (PARTITION BY depot_id) a FROM shipment) x WHERE price > a;
-- quartiles
SELECT q, count(*) FROM (SELECT ntile(4) OVER (ORDER BY ms, id) q FROM visit) x GROUP BY 1;
-- trimmed
SELECT count(*) FROM visit WHERE trim(replace(url, 'https://', '')) LIKE 'shop%' AND right(url, 1) = '3';
-- keyed
SELECT count(DISTINCT client_id || '-' || depot_id) FROM shipment WHERE is_urgent;
-- nulls
SELECT coalesce(discount, -1), count(*), sum(nullif(pieces, 1)) FROM shipment GROUP BY 1;
-- between_days
SELECT count(*), sum(price) FROM shipment WHERE due - sent_at::date BETWEEN 10 AND 20;
-- day_text
SELECT due::text, count(*) FROM shipment GROUP BY 1;
-- remainders
SELECT count(*) FROM shipment WHERE price % 10 = 0 OR abs(kg - 250) < 1;
-- powers
SELECT sum(power(pieces, 2)), avg(sqrt(price)) FROM shipment WHERE is_urgent;
-- pair_in
SELECT count(*) FROM shipment WHERE (way, status) IN (('air', 'lost'), ('sea', 'booked'));
-- distinct_pairs
SELECT count(DISTINCT (depot_id, way)) FROM shipment;
-- first_of_group
SELECT depot_id, (array_agg(status ORDER BY id))[1] FROM shipment GROUP BY 1;

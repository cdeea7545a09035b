-- Functions in their own syntax and together. differential/functions.rs tries each one alone.
SELECT substring('Thomas' FROM 2 FOR 3), substring('Thomas' FOR 2), substring('Thomas' FROM '...$'), substring('Thomas' SIMILAR '%#"o_a#"_' ESCAPE '#')
SELECT trim(BOTH 'x' FROM 'xTomxx'), trim(LEADING FROM '  a '), trim(TRAILING 'y' FROM 'ayy'), position('om' IN 'Thomas'), overlay('Txxxxas' PLACING 'hom' FROM 2 FOR 4)
SELECT 'a%c' LIKE 'a#%c' ESCAPE '#', 'abc' NOT ILIKE 'A%', 'abc' SIMILAR TO '%(b|d)%', 'abc' NOT SIMILAR TO 'a', 'abc' LIKE ANY (ARRAY['x%', '%c']), 'a' ~ ALL (ARRAY['a', '.'])
SELECT extract(year FROM date '2024-02-29'), extract(epoch FROM interval '1 year 3 hours'), timestamp '2024-03-31 01:30' AT TIME ZONE 'Europe/London' AT TIME ZONE 'Asia/Tokyo'
SELECT (date '2001-02-16', date '2001-12-21') OVERLAPS (date '2001-10-30', interval '1 year'), date_trunc('month', date '2024-02-29'), make_interval(days => 3, mins => 5)
SELECT age(timestamp '2001-04-10') = age(current_date::timestamp, timestamp '2001-04-10'), age(timestamptz '2001-04-10') = age(current_date::timestamptz, timestamptz '2001-04-10')
SELECT count(DISTINCT gen_random_uuid()), count(DISTINCT random()) > 90, bool_and(random() < 1), bool_and(clock_timestamp() > '2020-01-01') FROM generate_series(1, 100)
SELECT extract(dow FROM d), count(*), round(avg(extract(day FROM d)), 2) FROM generate_series(date '2024-01-01', '2024-12-31', interval '1 day') d GROUP BY 1 ORDER BY 1
SELECT round(n / 7.0, 2), trunc(n * 0.37, 1), ceil(n * 0.37), floor(-n * 0.37), round(n * 99.95, 1), round(n * 1.5, -1), round(n), n ^ 2 FROM generate_series(-50, 50) n

-- Every character whose case or class is not refused.
SELECT n, upper(chr(n)), lower(chr(n)) FROM generate_series(1, 131071) n WHERE n NOT BETWEEN 55296 AND 57343
    AND n NOT IN (411, 612, 7305, 7306) AND n NOT BETWEEN 42955 AND 42972 AND n NOT BETWEEN 68928 AND 69007 AND n NOT BETWEEN 93856 AND 93919
SELECT n, chr(n) ~ '\s', chr(n) ~ '\d', chr(n) ~ '[[:blank:]]', chr(n) ~ '[[:xdigit:]]' FROM generate_series(1, 55295) n
SELECT n, chr(n) ~ '\w', chr(n) ~ '[[:alpha:]]', initcap(chr(n) || 'a' || chr(n))
    FROM (VALUES (1, 410), (412, 611), (613, 836), (880, 1327), (1488, 1514), (1569, 1610), (7680, 8303), (8352, 8399), (8592, 9311),
        (9472, 10175), (12288, 12543), (19968, 40959), (44032, 55203), (127744, 129791)) AS settled(a, b), generate_series(a, b) n
SELECT n, c ~ '[[:punct:]]', c ~ '[[:graph:]]', c ~ '[[:print:]]', c ~ '[[:cntrl:]]', c ~ '[[:upper:]]', c ~* '[[:lower:]]' FROM generate_series(1, 127) n, chr(n) c
SELECT upper('ɤ')
SELECT upper('abc' COLLATE "C"), 'Abc'::name ILIKE 'a%', lower(current_user) = current_user
SELECT upper('é' COLLATE "C")
SELECT upper('é'::name)

-- The last digit and the scale of powers and logarithms.
SELECT x, sqrt(x), ln(x), log(x), exp(x / 100), x ^ 0.37, x ^ 5, x ^ -3, log(2.5, x), 1.05 ^ (x / 10) FROM generate_series(0.013, 900, 1.377) x
SELECT 100 ^ 0.5::numeric, 1000 ^ (1 / 3.0), 0.01 ^ 1.5, 0.5 ^ 17, 2.0 ^ 200, 10.0 ^ -20, exp(230.2585092994046), ln(1e-300), 1.000000001 ^ 1e12
SELECT x, exp(x), ln(abs(x)), log(abs(x)), abs(x) ^ x, sin(x), cos(x), tan(x), atan(x), sinh(x), tanh(x), degrees(x) FROM generate_series(-20.01, 20, 0.13) n, float8(n) x

SELECT * FROM jsonb_each('{"a": 1, "b": [null]}'), json_each_text('{"x": "y", "z": null}') AS t(k, v)
SELECT value, ordinality FROM jsonb_array_elements('[1, {"a": 2}]') WITH ORDINALITY
SELECT e ->> 'a', e.value FROM jsonb_array_elements('[1, {"a": 2}]') e
SELECT j['a'][0], j -> 'a' ->> -1, j #>> '{a,1}', j @> '{"a": [2]}', j ? 'a', j - 'a', (j -> 'n')::int FROM (SELECT '{"a": [1, 2], "n": 3}'::jsonb) AS t(j)
SELECT j, count(*) FROM unnest('{[],null,1,1,"\"a\"",true,"[0]","[[]]","[null]","{}","{\"b\":1}","{\"aa\":0}"}'::jsonb[]) j GROUP BY j ORDER BY j
SELECT row_to_json(t), to_jsonb(t), json_build_object('t', t, 'n', 1.50) FROM (SELECT 1 AS a, 'x' AS "B", ARRAY[1.5] AS c, NULL::date AS d) t
SELECT jsonb_agg(n) FILTER (WHERE n > 1), json_object_agg(n, t) FROM (SELECT n, -n AS m FROM generate_series(1, 3) n) t
SELECT json_agg(t ORDER BY n DESC), jsonb_agg(n ORDER BY n) FILTER (WHERE n > 1), json_object_agg(n, t) FILTER (WHERE n = 2), jsonb_object_agg(n % 2, n ORDER BY n) FROM (SELECT n, -n AS m FROM generate_series(1, 3) n) t
SELECT ARRAY[1] || 2, 0 || ARRAY[1], ARRAY[1] || '{2}', ARRAY[1] || 2.5, ARRAY['a'] || NULL, 'a' || 1, 1.5 || 'a', 'a' || NULL
SELECT quote_ident(word) FROM unnest('{select,table,name,between,left,json,json_table,merge,system_user,A,1a,a1}'::text[]) word

-- For DuckDB, which makes the rows. :rows is the number of shipments. A few keys are far busier than the rest.
CREATE MACRO pick(n, salt, bound) AS (hash(n, salt) % bound::ubigint)::int;
CREATE MACRO skewed(n, salt, bound) AS floor(pow(pick(n, salt, 1000000) / 1e6, 3) * bound)::int;

CREATE TABLE shipment AS SELECT n AS id,
    timestamptz '2025-01-01 00:00:00+00' + to_microseconds(n * (15552000000000 // :rows) + pick(n, 1, 1000000)) AS sent_at,
    date '2025-01-01' + (n * 180 // :rows)::int + pick(n, 2, 40) AS due,
    skewed(n, 3, 200000) AS client_id,
    skewed(n, 4, 500) AS depot_id,
    ['booked', 'delivered', 'in transit', 'returned to the sender', 'lost'][1 + skewed(n, 5, 5)] AS status,
    ['air', 'sea', 'road', 'rail'][1 + pick(n, 6, 4)] AS way,
    ['Port ', 'North ', 'Saint ', 'Upper '][1 + skewed(n, 7, 1200) % 4] || md5(skewed(n, 7, 1200)::text)[:9] AS city,
    (1 + skewed(n, 8, 40))::smallint AS pieces,
    ((100 + pick(n, 9, 900000)) / 100)::decimal(12, 2) AS price,
    ((1 + pick(n, 10, 500000)) / 1000)::decimal(9, 3) AS kg,
    CASE WHEN pick(n, 11, 3) = 0 THEN (pick(n, 12, 30) / 100)::decimal(4, 2) END AS discount,
    pick(n, 13, 1000000) / 77.0::double AS km,
    pick(n, 14, 10) = 0 AS is_urgent
FROM range(:rows) all_rows (n);

CREATE TABLE visit AS SELECT n AS id,
    timestamp '2025-01-01' + to_seconds(n * 7 + pick(n, 1, 5)) AS seen_at,
    skewed(n, 2, 200000) AS client_id,
    'https://' || ['www', 'shop', 'Help'][1 + pick(n, 3, 3)] || '.site' || skewed(n, 4, 300) || '.example/' || md5(skewed(n, 5, 900000)::text)[:12]
        || '?page=' || pick(n, 6, 9) AS url,
    'Agent/' || skewed(n, 7, 60) || ' (' || ['Linux', 'Windows', 'Mobile; Android'][1 + skewed(n, 8, 3)] || ')' AS agent,
    json_object('cold', pick(n, 9, 5) = 0, 'lang', ['en', 'de', 'fr'][1 + pick(n, 10, 3)], 'items', pick(n, 11, 20)) AS tags,
    pick(n, 12, 30000) AS ms
FROM range(:rows // 4) all_rows (n);

CREATE TABLE client AS SELECT n::int AS id, 'Client ' || md5(n::text)[:10] AS name,
    ['retail', 'industry', 'public', 'trade'][1 + skewed(n, 1, 4)] AS segment, 'country ' || skewed(n, 2, 90) AS country
FROM range(200000) all_rows (n);

-- Fifty columns.
CREATE TABLE reading AS SELECT n AS id, skewed(n, 1, 50) AS plant,
    pick(n, 101, 10) AS i1, (pick(n, 201, 100000) / 100)::decimal(10, 2) AS d1, 'state ' || skewed(n, 301, 3) AS t1,
    pick(n, 102, 40) AS i2, (pick(n, 202, 100000) / 100)::decimal(10, 2) AS d2, 'state ' || skewed(n, 302, 6) AS t2,
    pick(n, 103, 90) AS i3, (pick(n, 203, 100000) / 100)::decimal(10, 2) AS d3, 'state ' || skewed(n, 303, 9) AS t3,
    pick(n, 104, 160) AS i4, (pick(n, 204, 100000) / 100)::decimal(10, 2) AS d4, 'state ' || skewed(n, 304, 12) AS t4,
    pick(n, 105, 250) AS i5, (pick(n, 205, 100000) / 100)::decimal(10, 2) AS d5, 'state ' || skewed(n, 305, 15) AS t5,
    pick(n, 106, 360) AS i6, (pick(n, 206, 100000) / 100)::decimal(10, 2) AS d6, 'state ' || skewed(n, 306, 18) AS t6,
    pick(n, 107, 490) AS i7, (pick(n, 207, 100000) / 100)::decimal(10, 2) AS d7, 'state ' || skewed(n, 307, 21) AS t7,
    pick(n, 108, 640) AS i8, (pick(n, 208, 100000) / 100)::decimal(10, 2) AS d8, 'state ' || skewed(n, 308, 24) AS t8,
    pick(n, 109, 810) AS i9, (pick(n, 209, 100000) / 100)::decimal(10, 2) AS d9, 'state ' || skewed(n, 309, 27) AS t9,
    pick(n, 110, 1000) AS i10, (pick(n, 210, 100000) / 100)::decimal(10, 2) AS d10, 'state ' || skewed(n, 310, 30) AS t10,
    pick(n, 111, 1210) AS i11, (pick(n, 211, 100000) / 100)::decimal(10, 2) AS d11, 'state ' || skewed(n, 311, 33) AS t11,
    pick(n, 112, 1440) AS i12, (pick(n, 212, 100000) / 100)::decimal(10, 2) AS d12, 'state ' || skewed(n, 312, 36) AS t12,
    pick(n, 113, 1690) AS i13, (pick(n, 213, 100000) / 100)::decimal(10, 2) AS d13, 'state ' || skewed(n, 313, 39) AS t13,
    pick(n, 114, 1960) AS i14, (pick(n, 214, 100000) / 100)::decimal(10, 2) AS d14, 'state ' || skewed(n, 314, 42) AS t14,
    pick(n, 115, 2250) AS i15, (pick(n, 215, 100000) / 100)::decimal(10, 2) AS d15, 'state ' || skewed(n, 315, 45) AS t15,
    pick(n, 116, 2560) AS i16, (pick(n, 216, 100000) / 100)::decimal(10, 2) AS d16, 'state ' || skewed(n, 316, 48) AS t16
FROM range(:rows // 4) all_rows (n);

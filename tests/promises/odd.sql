-- What `--further` adds: rows that never change, with a column of each type that `queries.expression` knows. The lists' lengths have no common factor, so values meet in many pairs.
CREATE TABLE odd AS SELECT id,
  (ARRAY[0, 1, -1, 2, 3, 7, -5, 40, 2147483647, -2147483648, NULL])[1 + id % 11] AS i,
  ('{0, 1.50, -2.5, 0.000, 1e20, 1e-20, 123456.789, -0.05, NaN, Infinity, 99.995, 3, NULL}'::numeric[])[1 + id % 13] AS n,
  ('{0, -0, 0.5, 2.5, -1.5, 1e300, 5e-324, NaN, -Infinity, 0.1, 1e15, 123456789.125, 3, 2147483647.5, 86400, -7, NULL}'::float8[])[1 + id % 17] AS f,
  (ARRAY['', ' ', 'a', 'Ab cD', 'é😀ß', '12', ' -3.50 ', 'a,b,,c', '%_', E'x\ny', 'it''s', '2020-02-29', 'İi', 'NaN', 'a\', '1 day', repeat('ab', 1500), '"q"', NULL])[1 + id % 19] AS t,
  ('{2020-02-29 23:59:59.999999, 1999-12-31 12:00, 2021-01-03, 0044-03-15 BC, infinity, -infinity, 2024-03-10 07:30, 1969-12-31 23:59:59.5, 12000-01-31}'::timestamptz[])[1 + id % 10] AS z,
  ('{1 mon -3 s, 0, -1 year 40 days, 25:00:00.5, 30 days, 0.000001 s}'::interval[])[1 + id % 7] AS v,
  (ARRAY['{"a": 1.50, "": [null]}', '[1, "a", {"a": 2}]']::jsonb[])[1 + id % 3] AS j
FROM generate_series(1, 5000) id;

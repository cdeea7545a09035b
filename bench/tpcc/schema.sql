-- TPC-C's tables, sizes and foreign keys, with its address columns as one. This is the shape of
-- that benchmark, without its think times, and gives no TPC-C result.
--   psql -v warehouses=4 -f schema.sql

CREATE TABLE warehouse AS
SELECT w AS id, 'W' || w AS name, repeat('a', 70) AS address, 0.1 AS tax, 300000.00 AS ytd
FROM generate_series(1, :warehouses) w;

CREATE TABLE district AS
SELECT id AS warehouse_id, d AS id, 'D' || d AS name, address, tax, 30000.00 AS ytd, 3001 AS next_order_id
FROM warehouse, generate_series(1, 10) d;

CREATE TABLE customer AS
SELECT warehouse_id, id AS district_id, c AS id, left(md5(c::text), 12) AS first_name,
       (c % 1000)::text AS last_name, address, c % 10 = 0 AS has_bad_credit, 0.05 AS discount,
       -10.00 AS balance, 10.00 AS ytd_payment, 1 AS payments, 0 AS deliveries,
       repeat(md5(c::text), 12) AS data
FROM district, generate_series(1, 3000) c;

CREATE TABLE history AS
SELECT warehouse_id AS customer_warehouse_id, district_id AS customer_district_id, id AS customer_id,
       warehouse_id, district_id, now() AS paid_at, 10.00 AS amount
FROM customer;

CREATE TABLE orders AS
SELECT warehouse_id, district_id, id, 1 + id * 7 % 3000 AS customer_id, now() AS entered_at,
       CASE WHEN id <= 2100 THEN 1 + id % 10 END AS carrier, 5 + id % 11 AS lines
FROM customer;

CREATE TABLE new_order AS
SELECT warehouse_id, district_id, id AS order_id FROM orders WHERE carrier IS NULL;

CREATE TABLE order_line AS
SELECT warehouse_id, district_id, id AS order_id, n AS number,
       1 + floor(random() * 100000)::integer AS item_id, warehouse_id AS supplier_id,
       CASE WHEN carrier IS NOT NULL THEN entered_at END AS delivered_at, 5 AS quantity,
       CASE WHEN carrier IS NULL THEN 25.00 ELSE 0.00 END AS amount, repeat('i', 24) AS info
FROM orders, generate_series(1, lines) n;

CREATE TABLE item AS
SELECT i AS id, 'Item ' || i AS name, 1.00 + i % 100 AS price, md5(i::text) AS data
FROM generate_series(1, 100000) i;

CREATE TABLE stock AS
SELECT warehouse.id AS warehouse_id, item.id AS item_id, 10 + item.id % 91 AS quantity, 0 AS ytd,
       0 AS orders, repeat(data, 9) AS info
FROM warehouse, item;

ALTER TABLE warehouse ADD PRIMARY KEY (id);
ALTER TABLE item ADD PRIMARY KEY (id);
ALTER TABLE district ADD PRIMARY KEY (warehouse_id, id), ADD FOREIGN KEY (warehouse_id) REFERENCES warehouse;
ALTER TABLE stock ADD PRIMARY KEY (warehouse_id, item_id),
    ADD FOREIGN KEY (warehouse_id) REFERENCES warehouse, ADD FOREIGN KEY (item_id) REFERENCES item;
ALTER TABLE customer ADD PRIMARY KEY (warehouse_id, district_id, id),
    ADD FOREIGN KEY (warehouse_id, district_id) REFERENCES district;
ALTER TABLE history ADD FOREIGN KEY (warehouse_id, district_id) REFERENCES district,
    ADD FOREIGN KEY (customer_warehouse_id, customer_district_id, customer_id) REFERENCES customer;
ALTER TABLE orders ADD PRIMARY KEY (warehouse_id, district_id, id),
    ADD FOREIGN KEY (warehouse_id, district_id, customer_id) REFERENCES customer;
ALTER TABLE new_order ADD PRIMARY KEY (warehouse_id, district_id, order_id),
    ADD FOREIGN KEY (warehouse_id, district_id, order_id) REFERENCES orders;
ALTER TABLE order_line ADD PRIMARY KEY (warehouse_id, district_id, order_id, number),
    ADD FOREIGN KEY (warehouse_id, district_id, order_id) REFERENCES orders,
    ADD FOREIGN KEY (supplier_id, item_id) REFERENCES stock;
CREATE INDEX ON customer (warehouse_id, district_id, last_name, first_name);
CREATE INDEX ON orders (warehouse_id, district_id, customer_id, id);
VACUUM ANALYZE warehouse, district, customer, history, orders, new_order, order_line, item, stock;

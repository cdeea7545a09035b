-- Returns the number of each consistency condition of TPC-C's clause 3.3.2 that does not hold.
-- The eleventh holds only until the first delivery.
WITH districts AS (
    SELECT * FROM (SELECT warehouse_id, id AS district_id, ytd, next_order_id FROM district) d
    LEFT JOIN (SELECT warehouse_id, district_id, max(id) AS last_order FROM orders GROUP BY 1, 2) o
         USING (warehouse_id, district_id)
    LEFT JOIN (SELECT warehouse_id, district_id, min(order_id) AS first_new, max(order_id) AS last_new,
                      count(*) AS new_orders FROM new_order GROUP BY 1, 2) n USING (warehouse_id, district_id)
    LEFT JOIN (SELECT warehouse_id, district_id, sum(amount) AS paid FROM history GROUP BY 1, 2) h
         USING (warehouse_id, district_id)
), warehouses AS (
    SELECT warehouse.ytd, sum(districts.ytd) AS districts_ytd, sum(paid) AS paid
    FROM warehouse JOIN districts ON warehouse_id = id GROUP BY id
), all_orders AS (
    SELECT * FROM (SELECT *, id AS order_id FROM orders) o
    LEFT JOIN (SELECT *, true AS is_new FROM new_order) n USING (warehouse_id, district_id, order_id)
    LEFT JOIN (SELECT warehouse_id, district_id, order_id, count(*) AS found, count(delivered_at) AS delivered,
                      sum(amount) FILTER (WHERE delivered_at IS NOT NULL) AS owed
               FROM order_line GROUP BY 1, 2, 3) l USING (warehouse_id, district_id, order_id)
), customers AS (
    SELECT * FROM customer
    LEFT JOIN (SELECT warehouse_id, district_id, customer_id AS id, sum(owed) AS owed
               FROM all_orders GROUP BY 1, 2, 3) o USING (warehouse_id, district_id, id)
    LEFT JOIN (SELECT customer_warehouse_id AS warehouse_id, customer_district_id AS district_id, customer_id AS id,
                      sum(amount) AS paid FROM history GROUP BY 1, 2, 3) h USING (warehouse_id, district_id, id)
)
SELECT '1' FROM warehouses WHERE ytd <> districts_ytd
UNION SELECT '2' FROM districts WHERE next_order_id - 1 IS DISTINCT FROM last_order OR last_new <> last_order
UNION SELECT '3' FROM districts WHERE last_new - first_new + 1 <> new_orders
UNION SELECT '4 and 6' FROM all_orders WHERE lines IS DISTINCT FROM found
UNION SELECT '5' FROM all_orders WHERE (carrier IS NULL) <> (is_new IS NOT NULL)
UNION SELECT '7' FROM all_orders WHERE delivered <> CASE WHEN carrier IS NULL THEN 0 ELSE lines END
UNION SELECT '8' FROM warehouses WHERE ytd IS DISTINCT FROM paid
UNION SELECT '9' FROM districts WHERE ytd IS DISTINCT FROM paid
UNION SELECT '10' FROM customers WHERE balance IS DISTINCT FROM coalesce(owed, 0) - paid
UNION SELECT '12' FROM customers WHERE balance + ytd_payment <> coalesce(owed, 0);

#!/bin/bash
# Bug: W79
# State: mended
# W79. Promised: PostgreSQL's answer. A view over unnest() of composites finds their fields by position, as they were numbered
# when it was made. After ALTER TYPE (or ALTER TABLE, for a table's row type) it reads a neighbouring field.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../lib/compare.sh"
up
q "$OLTP" <<'SQL' || exit 2
CREATE TYPE item AS (legacy int, qty int, price int);
CREATE TABLE orders (id int, lines item[]);
INSERT INTO orders VALUES (1, ARRAY[(0, 2, 300), (0, 5, 700)]::item[]);
CREATE VIEW quantities AS SELECT id, sum(l.qty) AS qty FROM orders, unnest(lines) l GROUP BY id;
CREATE VIEW numbered AS SELECT id, l.ordinality AS n FROM orders, unnest(lines) WITH ORDINALITY l;
SQL
control "SELECT * FROM quantities;"; control "SELECT * FROM numbered ORDER BY n;"
q "$OLTP" -c "ALTER TYPE item ADD ATTRIBUTE discount int" || exit 2
control "SELECT * FROM quantities;"
same "SELECT * FROM numbered ORDER BY n;"
q "$OLTP" -c "ALTER TYPE item DROP ATTRIBUTE legacy" || exit 2
control "SELECT id, sum(l.qty) AS qty FROM orders, unnest(lines) l GROUP BY id;"
same "SELECT * FROM quantities;"
exit $FAILED

# W87: a numeric got other digits after its scale was raised in `pg_attribute`

Found by independent testing of the core. After the known trick for widening a column without a rewrite, a query node that had the rows already printed `123.40` for PostgreSQL's `123.4`.
Any two numerics counted as convertible. Now only those do that `ALTER TABLE` itself leaves unwritten. Otherwise the table is read anew, and refused as it was on a node that started later.

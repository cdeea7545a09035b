#!/bin/bash
# State: mended
# An audit trigger stores OLD, of a row that is older than a column added with a default.
. "$(dirname "$0")/../lib/base.sh"; up
q "$OLTP" <<'SQL'
CREATE TABLE booking (id int); INSERT INTO booking VALUES (1);
ALTER TABLE booking ADD COLUMN status text DEFAULT 'open';
CREATE TABLE audit (before booking);
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (OLD); RETURN NULL; END $$;
CREATE TRIGGER keep AFTER DELETE ON booking FOR EACH ROW EXECUTE FUNCTION keep();
DELETE FROM booking;
SQL
ask="SELECT before, (before).status FROM audit"; rows=$(q "$OLTP" -c "$ask"); columns=$(q "$OLAP" -c "$ask")
[ "$rows" = "$columns" ] || bad "row store $rows, columnar $columns"
tm verify 2>/dev/null
exit $FAILED

#!/bin/bash
# Bug: W134
# State: mended
# W54 rest. Promised: PostgreSQL's answers and error codes (P175).
# After a column's collation or domain has changed, PostgreSQL refuses a prepared statement, and the analytic endpoint answers it, with the right rows.
# The control changes the base type.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; open rows "$OLTP"; open columns "$OLAP"
q "$OLTP" -c "CREATE DOMAIN label AS text; CREATE TABLE t (control, collated, labelled) AS SELECT 'a', 'b', 'c'" || exit 2
for name in control collated labelled; do for it in rows columns; do [ -z "$(tell $it "PREPARE $name AS SELECT $name FROM t")" ] || exit 2; done; done
q "$OLTP" -c 'ALTER TABLE t ALTER control TYPE name, ALTER collated TYPE text COLLATE "C", ALTER labelled TYPE label' || exit 2
is_refusal "$(tell columns "EXECUTE control")" || exit 2
for name in collated labelled; do is_refusal "$(tell rows "EXECUTE $name")" || exit 2
    is_refusal "$(tell columns "EXECUTE $name")" || bad "$name is answered; expected 0A000"; done
exit $FAILED

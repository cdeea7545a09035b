#!/bin/bash
# Bug: S30
# State: mended
# Promised: "A role sees only the rows that today's policies and barrier views allow, at any position" (docs/promises.md).
# A view that was redefined is read by its old definition, and only its tables take the reader's own rights. If it has none, nothing is checked.
# So a barrier view that goes by a list of names in another view lets in one who was struck off. The control has the list in the barrier view itself.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/past.sh"
up; role
q "$OLTP" -c "CREATE TABLE salary AS SELECT 'SECRET' AS amount" || exit 2
BY="WITH (security_barrier) AS SELECT * FROM salary WHERE current_user::text IN"
closes control "CREATE VIEW control $BY ('boss', 'u'); GRANT SELECT ON control TO u" "CREATE OR REPLACE VIEW control $BY ('boss')" "TABLE control"
[ $FAILED = 0 ] || exit 2
closes "a list in another view" "CREATE VIEW auditors AS VALUES ('boss'), ('u'); CREATE VIEW payroll $BY (TABLE auditors); GRANT SELECT ON payroll TO u" \
    "CREATE OR REPLACE VIEW auditors AS VALUES ('boss')" "TABLE payroll"
closes "a constant that was masked before the grant" "CREATE VIEW config AS SELECT 'SECRET' AS api_key" \
    "CREATE OR REPLACE VIEW config AS SELECT '***' AS api_key; GRANT SELECT ON config TO u" "TABLE config"
exit $FAILED

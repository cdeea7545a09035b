#!/bin/bash
# Bug: S21
# State: mended
# K15. docs/promises.md: "A role sees only the rows that today's policies and barrier views allow, at any position" (P112, P114).
# A role that has been deleted from the table of members sets tidemark.read_at, and reads through the barrier view again, for the whole retention.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; role
q "$OLTP" -c "CREATE TABLE member AS SELECT 'u'::name AS who; CREATE TABLE salary AS SELECT 100 AS amount; CREATE TABLE guarded AS TABLE salary;
    CREATE VIEW for_members WITH (security_barrier) AS SELECT amount FROM salary WHERE current_user IN (SELECT who FROM member);
    ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY members ON guarded USING (current_user IN (SELECT who FROM member));
    GRANT SELECT ON for_members, guarded, member TO u" || exit 2
sleep 1; THEN=$(q "$U_OLAP" -c "SELECT now()"); sleep 1
[ "$(ask "$U_OLAP" "TABLE for_members" "TABLE guarded")" = "100 100" ] && q "$OLTP" -c "DELETE FROM member" || exit 2
[ -z "$(ask "$U_OLAP" "TABLE for_members")" ] && [ "$(ask "$U_OLAP" "SET tidemark.read_at = '$THEN'" "TABLE guarded")" != 100 ] || exit 2
echo "controls: the view is empty at latest, and the same rule as a policy gives nothing in the past"
[ "$(ask "$U_OLAP" "SET tidemark.read_at = '$THEN'" "TABLE for_members")" != 100 ] || bad "the removed member has read 100; expected no row, or a refusal"
exit $FAILED

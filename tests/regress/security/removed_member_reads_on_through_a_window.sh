#!/bin/bash
# Bug: S28
# State: mended
# In the past, a view of one table lets in a removed member, since a window or a group has one row decide about others.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2119
up; role
q "$OLTP" -c "CREATE TABLE staff (name, team, pay) AS VALUES ('u', 1, 10), ('boss', 1, 999);
    CREATE VIEW by_join AS SELECT pay FROM staff WHERE team IN (SELECT team FROM staff WHERE name = current_user);
    CREATE VIEW by_window AS SELECT pay FROM (SELECT pay, bool_or(name = current_user) OVER (PARTITION BY team) AS mine FROM staff) s WHERE mine;
    CREATE VIEW by_group AS SELECT max(pay) FROM staff GROUP BY team HAVING bool_or(name = current_user);
    GRANT SELECT ON by_join, by_window, by_group TO u" || exit 2
AT=$(q "$OLAP" -c "SELECT tidemark_position()") || exit 2
q "$OLTP" -c "DELETE FROM staff WHERE name = 'u'" || exit 2
reads() { q "$U_OLAP" -c "SET tidemark.read_at = '$AT'" -c "TABLE $1" 2>/dev/null | grep -qx 999; }
[ "$(q "$U_OLAP" -c "SELECT count(*) FROM by_window")" = 0 ] && ! reads by_join || exit 2
for view in by_window by_group; do reads $view && bad "a removed member reads another's row through $view"; done
exit $FAILED

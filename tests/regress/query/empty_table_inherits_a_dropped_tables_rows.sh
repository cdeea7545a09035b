#!/bin/bash
# Bug: W137
# State: mended
# Promised: a query sees exactly the committed rows, as the row store has them.
# The counter of OIDs has come round to a table's OID. The table is dropped, and before the next cut an empty one takes its OID and file
# number, which a vacuum of pg_class and a checkpoint have freed. From that cut on, analysts find all the dropped rows in the new table.
# Control: the counter is elsewhere. Needs cc and PostgreSQL 15's headers. With HOW=burn all four billion OIDs are drawn, which takes minutes.
. "$(dirname "$0")/../lib.sh"
cc -O2 -shared -fPIC -I/usr/include/postgresql/15/server -o "$DIR/oids.so" "$(dirname "$0")/../lib/oids.c" || exit 2
up; role
q "$OLTP" -c "CREATE FUNCTION next_oid_is(oid) RETURNS void LANGUAGE c AS '$DIR/oids.so', '${HOW:-skip}_oids_until'" || exit 2

# Takes the new table's name, and whether the counter comes round. Prints what is wrong.
trial() {
    local ask="SELECT count(*), max(note) FROM $1"
    oid=$(q "$OLTP" -c "CREATE TABLE salary (id int, note text); INSERT INTO salary SELECT generate_series(1, 5000), 'secret'" -c "SELECT 'salary'::regclass::oid") || exit 2
    [ "$2" = no ] || q "$OLTP" -c "SELECT next_oid_is($oid)" >/dev/null || exit 2
    tm checkpoint >/dev/null 2>&1 || exit 2
    q "$OLTP" -c "DROP TABLE salary" -c "VACUUM pg_class" -c CHECKPOINT -c "CREATE TABLE $1 (id int, note text); GRANT SELECT ON $1 TO u" || exit 2
    [ "$2" = no ] || [ "$(q "$OLTP" -c "SELECT '$1'::regclass::oid")" = "$oid" ] || return 3
    tm checkpoint >/dev/null 2>&1 && q "$OLTP" -c "INSERT INTO $1 VALUES (1, 'new')" && tm checkpoint >/dev/null 2>&1 || exit 2
    for _ in 1 2 3; do
        got=$(q "$U_OLAP" -c "$ask") || exit 2; [ "$got" = "1|new" ] && sleep 1 && continue
        echo "the primary has $(q "$OLTP" -c "$ask"), and an analyst gets $got. The status: $(tm status | tail -1)"
        return
    done
}
wrong=$(trial control no) && [ -z "$wrong" ] || { echo "the control failed: $wrong"; exit 2; }
# A cut that happens to fall between the DROP and the CREATE hides it, and an autovacuum's snapshot can keep the OID taken.
FAILED=2
for name in booking booking2 booking3; do
    wrong=$(trial $name yes) || continue
    FAILED=0; [ -z "$wrong" ] || { bad "$wrong"; break; }
done
exit $FAILED

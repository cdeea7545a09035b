#!/bin/bash
# Bug: W137
# State: mended
# Promised: a query sees exactly the committed rows, as the row store has them.
# The counter of OIDs has come round to a table's OID. The table is dropped, and before the next cut another takes its OID and file number,
# which a vacuum of pg_class and a checkpoint have freed.
# The cut takes the two for one table, and compares only the blocks that were written. COPY leaves some blocks of the new one unwritten,
# and there the dropped table's rows live on. Control: the counter is elsewhere.
# Needs cc and PostgreSQL 18's headers. With HOW=burn all four billion OIDs are really drawn, which takes minutes.
. "$(dirname "$0")/../lib.sh"
headers=$(dirname "$(find /opt/tidemark/postgresql-18/include /usr/include/postgresql/18 -name fmgr.h 2>/dev/null | head -1)")
: >"$DIR/xlocale.h"  # The headers may ask for it, and glibc has it no more.
cc -O2 -shared -fPIC -I"$DIR" -I"$headers" -o "$DIR/oids.so" "$(dirname "$0")/../lib/oids.c" || exit 2
up --postgres 18; role
q "$OLTP" -c "CREATE FUNCTION next_oid_is(oid) RETURNS void LANGUAGE c AS '$DIR/oids.so', '${HOW:-skip}_oids_until'" || exit 2

# Takes the new table's name, and whether the counter comes round. Prints what is wrong.
trial() {
    local ask="SELECT note, count(*) FROM $1 GROUP BY 1 ORDER BY 1"
    oid=$(q "$OLTP" -c "CREATE TABLE salary (id int, note varchar(9)); INSERT INTO salary SELECT generate_series(1, 50000), 'secret'" -c "SELECT 'salary'::regclass::oid") || exit 2
    [ "$2" = no ] || q "$OLTP" -c "SELECT next_oid_is($oid)" >/dev/null || exit 2
    q "$OLTP" -c CHECKPOINT && tm checkpoint >/dev/null 2>&1 || exit 2
    seq -f '%.0f,copied' 14000 | q "$OLTP" -c "DROP TABLE salary" -c "VACUUM pg_class" -c CHECKPOINT -c "BEGIN; CREATE TABLE $1 (id int, note varchar(9)); GRANT SELECT ON $1 TO u" \
        -c "COPY $1 FROM STDIN (FORMAT csv)" -c COMMIT || exit 2
    seq -f '%.0f,copied' 14000 | q "$OLTP" -c "COPY $1 FROM STDIN (FORMAT csv)" || exit 2
    [ "$2" = no ] || [ "$(q "$OLTP" -c "SELECT '$1'::regclass::oid")" = "$oid" ] || exit 2
    tm checkpoint >/dev/null 2>&1 && want=$(q "$OLTP" -c "$ask" | xargs) || exit 2
    for _ in 1 2 3 4 5; do
        got=$(q "$U_OLAP" -c "$ask" 2>&1 | tr '\n' ' '); [ "$got" = "$want " ] && sleep 1 && continue
        echo "the primary has $want, and an analyst gets $got"
        echo "The status: $(tm status | tail -1)"
        timeout 60 "$BIN" checkpoint --compact --dir "$DIR/c" 2>&1 | tail -1
        echo "After that compaction: $(q "$U_OLAP" -c "$ask" 2>&1 | tr '\n' ' ')"
        return
    done
}
wrong=$(trial control no) && [ -z "$wrong" ] || { echo "the control failed: $wrong"; exit 2; }
# A cut that happens to fall between the DROP and the second COPY hides it.
for name in booking booking2 booking3; do
    wrong=$(trial $name yes) || exit 2; [ -z "$wrong" ] || { bad "$wrong"; break; }
done
exit $FAILED

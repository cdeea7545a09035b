#!/bin/bash
# State: mended
# CI: no
# A role with no grant fills the lock table and prepares the transaction. Nobody can log in any more.
# A new primary sometimes has room for a few more locks, so the role does it again.
. "$(dirname "$0")/../lib/base.sh"; up; role
fill() { q "$U_OLTP" 2>&1 <<SQL | cut -c1-100
BEGIN;
DO \$\$ DECLARE n int := 0; BEGIN
    BEGIN LOOP n := n + 1; PERFORM pg_advisory_xact_lock($1, n); END LOOP; EXCEPTION WHEN out_of_memory THEN END;
    PERFORM pg_advisory_xact_lock($1, g) FROM generate_series(1, n - 2) g;
END \$\$;
PREPARE TRANSACTION '$1';
SQL
}
try() { q "$OLTP" -c SELECT >/dev/null 2>"$DIR/err" || { bad "the superuser cannot log in $1: $(head -n 1 "$DIR/err" | cut -d: -f4-)"; false; }; }
for round in 1 2 3; do
    fill $round; try "in round $round"; tm handover >/dev/null 2>&1; try "after a failover" && continue
    tm status | tail -n 1
    tm down >/dev/null 2>&1; timeout --foreground -s KILL 15 "$BIN" up --detach --dir "$DIR/c" >/dev/null 2>&1; try "after a restart"
    tm down >/dev/null 2>&1; up --set max_locks_per_transaction=128
    q "$OLTP" -c "ROLLBACK PREPARED '1'" && echo "a larger max_locks_per_transaction cures it"; break
done
exit $FAILED

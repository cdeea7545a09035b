#!/bin/bash
# Bug: C902
# State: open
# CI: no
# Cases: PG=15, PG=18
# Promised: an enormous value costs the query that reads it, or at worst its table. No role can log a huge record, since "large values are logged in small pieces".
# What happens: with the stream on, REPLICA IDENTITY FULL puts the whole old row into one record. An ordinary owner's update of a row of 1 GB ends the term.
# The control: the same update under the default identity. It takes 3 GB of disk.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/slots.sh"
small_up --set wal_level=logical --set max_wal_size=128MB --safekeepers 1 --query-nodes 0; role
must "CREATE TABLE doc (id int PRIMARY KEY, note text $(printf ', c%d text' {1..16}))" "ALTER TABLE doc ALTER note SET STORAGE plain" "INSERT INTO doc VALUES (1)" "ALTER TABLE doc OWNER TO u"
for i in {1..16}; do q "$U_OLTP" -c "ALTER TABLE doc ALTER c$i SET STORAGE external" -c "UPDATE doc SET c$i = repeat('x', (1 << 26) - 256)" || exit 2; done
session 6; tell 6 "BEGIN; SELECT 'before'"; term() { ask_within 120 "SELECT 1" >/dev/null; st "s['term']"; }; TERM_BEFORE=$(term)
q "$U_OLTP" -c "UPDATE doc SET note = repeat('y', 7000)" -c "UPDATE doc SET note = NULL" && [ "$(term)" = "$TERM_BEFORE" ] || exit 2; echo "ok: the control"
q "$U_OLTP" -c "ALTER TABLE doc REPLICA IDENTITY FULL" -c "UPDATE doc SET note = repeat('z', 7000)"
echo "SELECT 'after';" >&6; exec 6>&-; wait
grep -qx after "$DIR/out6" || bad "another role's transaction has ended, and the term is $(term). $(grep -h -m 1 -E 'PANIC|is over' "$DIR"/c/logs/primary-*.log)"
exit $FAILED

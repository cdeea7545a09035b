#!/bin/bash
# Bug: W12
# State: mended
. "$(dirname "$0")/../lib.sh"
# "A pooled session keeps its own state, sees no other's." One session sets a few custom settings whose names begin with a letter that is
# not ASCII. The shim fails to clear them. The next session can read them, and finds one of those values in its own app.tenant, which it had
# left empty: a policy on current_setting('app.tenant') then shows it another tenant's rows.
up --own-backends 0 --pool-size 1 --query-nodes 0; role
q "$OLTP" -c "CREATE TABLE doc AS SELECT 'acme' AS tenant; GRANT SELECT ON doc TO u; ALTER TABLE doc ENABLE ROW LEVEL SECURITY" \
          -c "CREATE POLICY own ON doc USING (tenant = current_setting('app.tenant', true))" || exit 2
U_OLTP=$U_OLTP timeout 100 "$PY" - <<'PY'
import os, sys, psycopg
connect = lambda: psycopg.connect(os.environ['U_OLTP'], autocommit=True, prepare_threshold=None)
def leaks(prefix, count):
    acme, guest, *others = [connect() for _ in range(6)]
    guest.execute("SELECT set_config('app.tenant', 'guest', true)")      # For one transaction; it is empty afterwards.
    for c in others[:3]: c.execute("BEGIN")                              # They leave one backend for the two to share.
    names = [f"{prefix}.v{i}" for i in range(count)]
    for name in names: acme.execute(f"SET {name} = 'acme'")
    seen = {name: value for name in names + ['app.tenant'] if (value := guest.execute("SELECT current_setting(%s, true)", [name]).fetchone()[0])}
    rows = guest.execute("SELECT * FROM doc").fetchall()
    for c in acme, guest, *others: c.close()
    if seen or rows: print(f"after another session has set {count} of {prefix}.*, this one has {seen} and reads {rows}")
    return bool(seen or rows)
if any([leaks('e', count) for count in range(2, 11)]): sys.exit(2)
print("with ASCII names nothing is seen")
sys.exit(3 if any([leaks('é', count) for count in range(2, 11)]) else 0)
PY
case $? in 0) ;; 3) bad "a session has another's settings";; *) exit 2;; esac
exit $FAILED

#!/bin/bash
# Bug: B16
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"; up --set max_connections=300 --set max_prepared_transactions=20; role; use_servers_programs
# docs/security.md: filling the lock table costs "only that role its statement or its session"; others "may get 53200 for some tens of
# milliseconds". But sessions with up to 256 locks are never blamed. With many of those, the watcher ends honest sessions instead (here a
# pg_dump of 300 tables), and with a few more the table stays full and the superuser cannot log in. The table is made small to keep this short.
q "$OLTP" -c "DO \$\$ BEGIN FOR n IN 1..300 LOOP EXECUTE format('CREATE TABLE t%s ()', n); END LOOP; END \$\$" || exit 2
"$PY" - "$OLTP" "$U_OLTP" <<'PYTHON' || FAILED=$?
import subprocess, sys, time, psycopg
def dump(): return subprocess.run(['pg_dump', sys.argv[1]], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True).stderr.split('\n')[0]
if dump(): sys.exit(2)
sessions, failed = [psycopg.connect(sys.argv[2], autocommit=True) for _ in range(250)], 0
def lock(numbers):
    for n in numbers:
        try: sessions[n].execute(f'DO $$ BEGIN FOR n IN 1..250 LOOP PERFORM pg_advisory_lock({n}, n); END LOOP; EXCEPTION WHEN others THEN END $$')
        except psycopg.Error: pass
    time.sleep(5)
lock(range(92))
if error := dump(): failed = 1; print('BAD: beside 92 sessions of u with 250 locks each, the superuser gets', error)
lock(range(92, 250)); errors = []
for _ in range(20):
    try: psycopg.connect(sys.argv[1]).close()
    except psycopg.Error as error: errors.append(str(error).split('FATAL:')[-1].split('\n')[0])
    time.sleep(1)
if len(errors) == 20: failed = 1; print('BAD: beside 250, the superuser could not log in for 20 s:', errors[0])
sys.exit(failed)
PYTHON
exit $FAILED

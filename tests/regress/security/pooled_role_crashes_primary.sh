#!/bin/bash
# Bug: C2
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"; up --own-backends 0 --set tidemark.process_memory_limit=512MB; role
# docs/security.md: at its limit on memory a role without grants gets 53200, which costs "only that role its statement or its session".
# If the limit is met while the shim reports the session's prepared statements, the report is not made again. The backend goes back to
# the pool with statements that have no label, and the next session that moves in dereferences NULL: a crash, and so a failover.
# The limit is lowered only to keep this short. The control does the same on the primary's own port.
attack() { "$PY" - "$1" <<'PYTHON'
import sys, psycopg
def connect(): return psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=None)
others, session = [connect() for _ in range(140)], connect()
def run(sql):
    result = session.pgconn.exec_(sql.encode())
    return result.error_message.decode().split('\n')[0] or (result.get_value(0, 0).decode() if result.ntuples else '')
run('DECLARE anchor CURSOR WITH HOLD FOR SELECT')   # No report is made while this is open.
for n in range(12): session.pgconn.prepare(b'p%d' % n, b'SELECT %d' % n, [23] * 65000)
n = 0
for function in ['to_regnamespace', 'to_regrole', 'to_regclass']:   # Names that do not exist stay in the catalogs' caches.
    while (outcome := run(f"SELECT count({function}('s{(n := n + 1)}_' || g)) FROM generate_series(1, 5000) g")) == '0': pass
print('  at the limit:', outcome, '| CLOSE:', run('CLOSE anchor') or 'no error', flush=True)
try:
    for other in others: other.execute('SELECT 1')
except psycopg.Error as error: print('  another session of the role:', str(error).split('\n')[0])
PYTHON
sleep 3; }
term=$(st "s['term']"); direct=$(st "[x['url'] for x in n.values() if x['state'] == 'leading'][0]")
echo "directly:"; attack "postgresql://u:p@${direct#*@}"; [ "$(st "s['term']")" = "$term" ] || exit 2
echo "through the gateway:"; attack "$U_OLTP"
[ "$(st "s['term']")" = "$term" ] || bad "a failover: $(grep -ah 'terminated by' "$DIR"/c/logs/primary* | cut -c1-200)"
exit $FAILED

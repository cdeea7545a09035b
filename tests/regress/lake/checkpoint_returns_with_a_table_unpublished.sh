#!/bin/bash
# Bug: B2
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# promises.md: "`checkpoint` returns only once all that was committed is in the store and published", and "The death of
# the publisher or a worker costs no commit, page, answer or table". The publisher is killed once, from outside, while it
# writes a healthy table. `checkpoint` then ends with status 0, and the Iceberg catalog refuses the table or lacks its rows.
# CONTROL=1 kills nothing.
up --cut-interval 1s
q "$OLTP" -c "CREATE TABLE t (id int, v text); INSERT INTO t VALUES (0, '')" && tm checkpoint >/dev/null 2>&1 || exit 2
"$PY" - "$BIN" "$DIR/c" "${CONTROL:-}" <<'END'
import glob, json, os, struct, subprocess as sp, sys, time, psycopg
from pyiceberg.catalog import load_catalog
binary, d, control = sys.argv[1:]
s = json.loads(sp.check_output([binary, 'status', '--json', '--dir', d]))
c = psycopg.connect(s['oltp_url'], autocommit=True)
note = struct.pack('<II', 5, c.execute("SELECT 't'::regclass::oid").fetchone()[0])
def publisher():
    for n in s['nodes']:
        for f in glob.glob(f"/proc/{n['pids'][0]}/task/*/children") if n['role'] == 'pageserver' else []:
            for pid in open(f).read().split():
                if b'publisher' in open(f'/proc/{pid}/cmdline', 'rb').read(): return int(pid), n['dir']
pid, home = publisher()
c.execute("INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 1000000) g")
checkpoint = sp.Popen([binary, 'checkpoint', '--dir', d], stdout=sp.PIPE, stderr=sp.PIPE, text=True)
at_work = lambda: any(open(f, 'rb').read() == note for f in glob.glob(home + '/publisher/at-work/.*'))
while not control:    # The files only tell when it is at work on the table.
    if checkpoint.poll() is not None: sys.exit(2)
    if at_work():
        os.kill(pid, 19); time.sleep(.05)
        if at_work(): os.kill(pid, 9); break
        os.kill(pid, 18)
position, said = checkpoint.communicate(timeout=100)
print(f'checkpoint: status {checkpoint.returncode}; {said.strip()}')
if checkpoint.returncode: sys.exit(0)
catalog = load_catalog('c', type='rest', uri=s['catalog_url'], token=s['catalog_token'], warehouse='postgres')
lsn = lambda text: int(text.split('/')[0], 16) << 32 | int(text.split('/')[1], 16)
try: rows = catalog.load_table('public.t').current_snapshot().summary['total-records']
except Exception as error: rows = str(error)[:200]
print('the Iceberg catalog, right after it:', rows)
if rows != '1000001': print('BAD: checkpoint succeeded before the table was published'); sys.exit(1)
END

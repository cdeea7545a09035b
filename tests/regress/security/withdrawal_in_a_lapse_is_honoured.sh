#!/bin/bash
# Bug: S12
# State: mended
. "$(dirname "$0")/../lib.sh"
# security.md: "No node honours a right once the statement that withdrew it has returned". REVOKE is made beside a query node that has no lease, and
# has not reached the safekeepers when the primary freezes. The node takes its own lease, and the primary then goes on in the same term.
up --lease 400ms; role
q "$OLTP" -c "CREATE TABLE pay AS SELECT 1000 AS salary" -c "GRANT SELECT ON pay TO u" || exit 2
tm down >/dev/null; sed -i 's/^roles_age_max = .*/roles_age_max = "12s"/' "$DIR"/c/{,config/}*.toml; up
tm node stop "$(st "next(k for k, x in n.items() if x['role'] == 'primary' and x['state'] != 'leading')")" >/dev/null 2>&1
pids() { st "' '.join(str(pid) for x in n.values() if x['role'] == '$1' for pid in x['pids'])"; }
# A gateway would give up on a frozen primary.
DIRECT=${OLTP%@*}@$(st "next(x['address'] for x in n.values() if x['state'] == 'leading')")/postgres
"$PY" - "$DIRECT" "$U_OLAP" "$(pids query)" "$(pids primary)" "$(pids safekeeper)" "$(pids pageserver)" <<'PYTHON'
import os, psycopg, signal, subprocess, sys, time
node, primary, safekeepers, pageservers = ([int(pid) for pid in pids.split()] for pids in sys.argv[3:])
def send(number, pids):
    for pid in pids:
        os.kill(pid, number)
def nft(rules):
    subprocess.run(["nft", rules], check=True)
owner, guest = (psycopg.connect(url, autocommit=True) for url in sys.argv[1:3])
guest.execute("TABLE pay; SET tidemark.read_at = 'available'; SET tidemark.max_wait = '1s'")
time.sleep(2)
send(signal.SIGSTOP, node)
owner.execute("REVOKE SELECT ON pay FROM u; GRANT SELECT ON pay TO u")
sockets = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True).stdout.splitlines()
ends = lambda pids, end: {line.split()[end].rsplit(":", 1)[1] for line in sockets if any(f"pid={pid}," in line for pid in pids)}
ports = ", ".join(ends(primary, 3) & ends(safekeepers, 4))
nft(f"add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; add rule ip cut in tcp sport {{ {ports} }} drop")
owner.pgconn.send_query(b"REVOKE SELECT ON pay FROM u")
time.sleep(0.1)
send(signal.SIGSTOP, primary), send(signal.SIGCONT, node)
nft(f"flush chain ip cut in; add rule ip cut in tcp sport {{ {ports} }} reject with tcp reset")
time.sleep(3.7)
send(signal.SIGSTOP, node + pageservers)
send(signal.SIGCONT, primary)
began, outcome = time.monotonic(), owner.pgconn.get_result()
print(f"REVOKE has ended after {time.monotonic() - began:.0f} s: {outcome.command_status or outcome.error_message}")
send(signal.SIGCONT, node)
if outcome.command_status != b"REVOKE":
    sys.exit(2)
try:
    sys.exit(f"BAD: the role has read {guest.execute('TABLE pay').fetchall()}")
except psycopg.Error as error:
    print(error)
PYTHON
FAILED=$?
tm down --now >/dev/null 2>&1
exit $FAILED

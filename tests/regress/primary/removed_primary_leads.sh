#!/bin/bash
# Bug: B755
# State: mended
# Cases: AWAY=off, AWAY=paused
# Promised (docs/security.md): the rules of --hba-file apply to new logins at every SQL port.
# What happened: a machine with a gateway and a primary is lost and removed, and the rules change. It comes back, by a boot or from a
# pause, and its primary is elected while the others are down. It takes writes from a role that has been shut out.
# The control: the layout's gateway refuses that role.
. "$(dirname "$0")/../lib.sh"
BIN=$BIN DIR=$DIR AWAY=${AWAY:-off} PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
from deployment import *
REST = {2: "gateway-1 store-1", 3: "safekeeper-1 pageserver-1", 4: "safekeeper-2", 5: "safekeeper-3", 6: "primary-1"}
found(REST | {8: "gateway-2 primary-2"})
url = status()["oltp_url"]
sql(url, "CREATE ROLE u LOGIN PASSWORD 'p'; CREATE TABLE t (n int); GRANT ALL ON t TO u")
write = lambda at: ask(f"postgresql://u:p@127.0.0.{at}/postgres", "INSERT INTO t VALUES (1) RETURNING n")
old = [pid for it in ("gateway-2@8", "primary-2@8") for pid in family(running[it].pid)]
def send(number):
    for pid in old:
        try: os.kill(pid, number)
        except ProcessLookupError: pass
if os.environ["AWAY"] == "off": lose(8)
else: off.add(8); send(signal.SIGSTOP)
(DIR / "pg_hba.conf").write_text("host all u all reject\nhost all all all scram-sha-256\n")
install(REST, options=["--hba-file", DIR / "pg_hba.conf"])
expect("the layout's gateway refuses the role", 120, lambda: is_well() and "pg_hba.conf" in write("2:7400"))
expect("the safekeepers have read their files", 60, lambda: "layout =" not in (DIR / "m3/safekeeper-1.toml").read_text() or all((DIR / f"m{n + 2}/safekeeper-{n}/layout-1.json").exists() for n in (1, 2, 3)))

lose(6); boot(8)
if os.environ["AWAY"] == "paused": send(signal.SIGCONT)
if wait(20, lambda: [(1,)] in (write("8:7400"), write("8:7404"))): end(1, "BAD: the removed primary leads, and has taken the role's write")
wait(60, lambda: str(status()["problems"]).count("has been removed from the layout") == 2) or end(1, "BAD: status does not name both")
"admits nobody" in log("primary-2@8") or wait(30, lambda: "admits nobody" in log("primary-2@8")) or end(1, "BAD: its log does not say why")

boot(6); install(REST | {8: "gateway-2 primary-2"}, options=["--hba-file", DIR / "pg_hba.conf"])
wait(120, is_well) or (show(), end(1, "BAD: the machine cannot be put back in the layout"))
end(0)
PYTHON

#!/bin/bash
# Bug: C323
# State: mended
# CI: no
# Cases: LOST=leader, LOST=other
# Promised: a lost zone costs at most 10 s. Its app servers go with it, in the middle of transactions on rows that all writers want, through every gateway.
# This counts the seconds in which the other writers have under 90% of their rate, so it needs a machine that is not starved.
. "$(dirname "$0")/../lib.sh"
BIN=$BIN DIR=$DIR LOST=${LOST:-other} PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
from ailing import *
files, running = deploy("""
[machines]
"127.0.0.2" = ["gateway-1", "primary-1", "safekeeper-1", "pageserver-1"]
"127.0.0.3" = ["gateway-2", "primary-2", "safekeeper-2", "pageserver-2"]
"127.0.0.4" = ["gateway-3", "primary-3", "safekeeper-3"]
"127.0.0.5" = ["query-1", "store-1"]
""")
url = tm("deploy", "found").strip()
while leader() == "primary-3":
    tm("handover")
number = int(leader()[-1]) if os.environ["LOST"] == "leader" else 3 - int(leader()[-1])
host, gateways = f"127.0.0.{number + 1}", [f"127.0.0.{n}:7400" for n in (2, 3, 4)]
load = Load(url.replace(gateways[0], ",".join(gateways)) + "?load_balance_hosts=random", writers=24, pause=0.05)

# The app servers' connections are known by their group.
sh("nft", "add table ip gone; add chain ip gone out { type filter hook output priority 0; }; add rule ip gone out meta skgid 61000 ct mark set 1")
(DIR / "app.sql").write_text("\\set k random(0, 3)\nBEGIN;\nUPDATE hot SET n = n WHERE k = :k;\n\\sleep 3 ms\nCOMMIT;\n\\sleep 30 ms\n")
apps = [subprocess.Popen(["pgbench", "-n", "-c4", "-T600", "-f", DIR / "app.sql", url.replace(gateways[0], it)], group=61000, stderr=subprocess.DEVNULL) for it in gateways]
time.sleep(12)
lost_at = now()
sh("nft", f"add chain ip gone in {{ type filter hook input priority 0; }}; add rule ip gone in ct mark 1 drop; add rule ip gone in ip daddr {host} drop; add rule ip gone in ip saddr {host} drop")
send([pid for name, file in files.items() if file.parent.name == host for pid in family(running[name].pid)], signal.SIGKILL)
time.sleep(30)
commits = lambda second: sum(second <= ended - lost_at < second + 1 for _, _, ended in load.acknowledged)
usual, rates = sum(map(commits, range(-8, 0))) / 8, [*map(commits, range(30))]
print(f"{usual:.0f} commits a second before, and then {rates}")
if (seconds := sum(rate < 0.9 * usual for rate in rates)) > 10:
    end(1, f"BAD: {seconds} s below 90%")
load.check(status()["olap_url"])
PYTHON

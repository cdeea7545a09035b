#!/bin/bash
# Bug: C323
# State: mended
# Promised: after a lost zone a crash of PostgreSQL costs seconds, and spares take the places of its safekeeper and pageserver.
# The crash cost 30 s. Nothing was replaced, so a restart of the leader cost as much, and a safekeeper's reboot stopped all commits.
# AFTER=5m is the default time until a spare is used.
. "$(dirname "$0")/../lib.sh"
BIN=$BIN DIR=$DIR AFTER=${AFTER:-20s} PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
import shutil
from ailing import *
FILES, running = deploy(f"""
replace_after = "{os.environ['AFTER']}"
[machines]
"127.0.0.2" = ["gateway-1", "primary-1", "safekeeper-1", "pageserver-1"]
"127.0.0.3" = ["gateway-2", "primary-2", "safekeeper-2", "pageserver-2", "pageserver-3"]
"127.0.0.4" = ["safekeeper-3", "pageserver-4", "query-1", "store-1"]
[spares]
"127.0.0.5" = ["safekeeper-4", "pageserver-101"]
"127.0.0.6" = ["safekeeper-5", "pageserver-102"]
[zones]
a = ["127.0.0.2"]
b = ["127.0.0.3", "127.0.0.5"]
c = ["127.0.0.4"]
d = ["127.0.0.6"]
""")
ZONE = [name for name, file in FILES.items() if file.parent.name == "127.0.0.2"]

def start(*names):
    running.update({name: launch(FILES[name]) for name in names})

def kill(*names):
    for name in names:
        send(family(running[name].pid), signal.SIGKILL), running[name].wait()

def reboot(name):
    imprints = [it for it in map(Path.resolve, Path(f"/proc/{running[name].pid}/fd").iterdir()) if "tidemark-imprint" in it.name]
    kill(name), imprints[0].unlink(), start(name)

def goes_on(what, seconds=25):
    """The log tells of the wait for the lost nodes, however slow the machine is."""
    began = now()
    load.goes_on(what, seconds)
    print(f"commits went on {what} after {now() - began:.1f} s")
    if "the election waits up to" in "".join(line for line in (DIR / "primary-2.log").open() if "safekeeper-1" in line):
        end(1, f"BAD: the election waited for the lost safekeeper {what}")

spares = lambda: {it["name"]: it["state"] for it in status()["spares"]}
is_up = lambda *names: all(nodes().get(name, {}).get("state") == "up" for name in names)
url = tm("deploy", "found").strip().replace("127.0.0.2:7400", "127.0.0.3:7400,127.0.0.2:7400")
expect("all is well", 60, lambda: not problems() and set(spares().values()) == {"ready"})
load = Load(url)
load.ask("CREATE TABLE wide AS SELECT n, repeat('x', 900) pad FROM generate_series(1, 80000) n")
if leader() != "primary-1":
    tm("handover")

sh("nft", "add table ip gone; add chain ip gone in { type filter hook input priority 0; }; add rule ip gone in ip daddr 127.0.0.2 drop; add rule ip gone in ip saddr 127.0.0.2 drop")
kill(*ZONE)
for name in ZONE:
    shutil.rmtree(DIR / "data" / name)
goes_on("without the zone", 10)
time.sleep(2)
postgres = family(running["primary-2"].pid)
send([pid for pid in postgres if b"checkpointer" in Path(f"/proc/{pid}/cmdline").read_bytes()], signal.SIGKILL)
expect("PostgreSQL has ended", 60, lambda: not Path(f"/proc/{postgres[1]}").exists(), otherwise=2)
goes_on("after a crash of PostgreSQL")

# Those of the zone that has no other are taken, and only they.
used = {"safekeeper-4": "ready", "pageserver-101": "ready", "safekeeper-5": "serving", "pageserver-102": "serving"}
expect("the spares serve", 600, lambda: spares() == used and is_up("safekeeper-5", "pageserver-102") and "safekeeper-1" not in nodes())
reboot("safekeeper-2"), expect("it votes again", 60, lambda: is_up("safekeeper-2"))
goes_on("after a safekeeper's reboot")
kill("pageserver-102"), start("pageserver-102"), expect("the spare remembers its shard", 60, lambda: is_up("pageserver-102"))

# Now the spares are needed for a majority, and for every page of their shard.
kill("pageserver-2", "safekeeper-3", "pageserver-101", "safekeeper-4")
goes_on("by the spares alone")
tm("checkpoint")
start("safekeeper-3", "pageserver-2"), expect("both are back", 60, lambda: is_up("safekeeper-3", "pageserver-2"))
kill("primary-2"), start("primary-2")
goes_on("after the leader's restart")
kill("pageserver-2")
load.ask("SELECT count(*) FROM wide") == [(80000,)] or end(1, "BAD: rows are missing")
load.check(status()["olap_url"])
PYTHON

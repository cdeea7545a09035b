#!/bin/bash
# Bug: C321
# State: mended
# Cases: FAULT=cpu, FAULT=disk, FAULT=loss
# Promised: a leader that is five times slower than a waiting primary gives way, and one that is as slow as the other does not.
# It kept its lease, and stayed: running 3% of the time, on a disk that stalls for 4 s of 5, or losing 5% of its packets.
# The control comes first: both primaries have the fault.
. "$(dirname "$0")/../lib.sh"
also_stop() { for disk in "$DIR"/c/nodes/primary-?; do fsfreeze -u "$disk"; umount -l "$disk"; done; }
up --query-nodes 1
BIN=$BIN DIR=$DIR FAULT=${FAULT:-cpu} PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
from ailing import *
PRIMARIES, fault = ("primary-1", "primary-2"), os.environ["FAULT"]
group = lambda name: 61000 + int(name[-1])
home = lambda name: DIR / "c/nodes" / name
for name in PRIMARIES if fault != "cpu" else ():
    tm("node", "stop", name)
    if fault == "disk":
        image = DIR / f"{name}.img"
        sh("truncate", "-s", "1500M", image), sh("mkfs.ext4", "-q", "-m0", image), sh("mount", "-o", "loop", image, home(name))
    tm("node", "start", name, group=group(name))

@contextlib.contextmanager
def lossy(*names):
    mark = len(names)  # A connection keeps that of the control.
    groups = ", ".join(str(group(name)) for name in names)
    ports = ", ".join(nodes()[name]["address"].split(":")[1] for name in names)
    sh("nft", "-f", "-", input=f"""table inet loss {{
      chain leaving {{ type filter hook output priority 0; meta skgid {{ {groups} }} ct mark set {mark}; tcp dport {{ {ports} }} ct mark set {mark}; }}
      chain arriving {{ type filter hook input priority 0; ct mark {mark} numgen random mod 100 < 5 drop; }}
    }}""")
    yield
    sh("nft", "delete table inet loss")

def stalling(*names):
    each = lambda option: lambda: [sh("fsfreeze", option, home(name)) for name in names]
    return in_turn(each("-f"), each("-u"), 4, 1)

strike = {"cpu": lambda *names: starved(*names, share=0.03), "disk": stalling, "loss": lossy}[fault]
gave_way = lambda name: [line for line in (DIR / f"c/logs/{name}.log").open() if "times faster" in line]
load = Load(status()["oltp_url"])
load.goes_on("at first", 60)
with strike(*PRIMARIES):
    time.sleep(18)
load.goes_on("after both were slow", 60)
if any(map(gave_way, PRIMARIES)):
    end(1, f"BAD: a leader gave way to one that was as slow: {[*map(gave_way, PRIMARIES)]}")
sick = leader()
with strike(sick):
    expect(f"another leads than {sick}", 50, lambda: leading() not in (sick, None))
    load.goes_on("under the other", 60)
    print(gave_way(sick))
load.check(status()["olap_url"])
PYTHON

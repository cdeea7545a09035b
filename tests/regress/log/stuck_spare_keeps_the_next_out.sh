#!/bin/bash
# Bug: B753
# State: mended
# Promised: after `replace_after`, a spare replaces a safekeeper that stays away.
# What happens: of two spares, the first has a disk that other files have filled. The leader chooses it, and it can never finish joining. But it answers,
# so it is never overdue, and the sound spare is never used. The status calls it ready beforehand, and serving afterwards.
# The control: CONTROL=1 leaves that disk empty.
. "$(dirname "$0")/../lib.sh"
also_stop() { umount -l "$DIR/data/safekeeper-4"; }
mkdir -p "$DIR/data/safekeeper-4" && mount -t tmpfs -o size=300M,mode=755 tmpfs "$DIR/data/safekeeper-4" || exit 2
[ -n "${CONTROL:-}" ] || fallocate -l 295M "$DIR/data/safekeeper-4/other" || exit 2
BIN=$BIN DIR=$DIR PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
from ailing import *
files, running = deploy("""
replace_after = "10s"
[machines]
"127.0.0.2" = ["gateway-1", "primary-1", "pageserver-1", "store-1"]
"127.0.0.3" = ["primary-2", "pageserver-2", "query-1"]
"127.0.0.4" = ["safekeeper-1"]
"127.0.0.5" = ["safekeeper-2"]
"127.0.0.6" = ["safekeeper-3"]
[spares]
"127.0.0.7" = ["safekeeper-4"]
"127.0.0.8" = ["safekeeper-5"]
""")
load = Load(tm("deploy", "found").strip(), writers=2)
print("before the loss:", status()["spares"], problems())
send(family(running["safekeeper-1"].pid), signal.SIGKILL)
members = lambda: {it["name"] for it in json.loads(tm("safekeepers", "list", "--json"))["members"]}
deadline = now() + 70
while "safekeeper-1" in members():
    if now() > deadline:
        end(1, f"BAD: seven times replace_after has passed, and safekeeper-1 is not replaced\n{tm('safekeepers', 'list')}{status()['spares']}\n{problems()}")
    time.sleep(1)
load.check(status()["olap_url"])
PYTHON

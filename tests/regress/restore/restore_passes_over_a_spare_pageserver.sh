#!/bin/bash
# Bug: L702
# State: mended
# Cases: LEFT=pageserver-101
# Promised (docs/restore.md): if each shard has a pageserver left, the commits that only those have are copied to the bucket first.
# What happens: a spare has taken a lost pageserver's place. Then the safekeepers' disks and the other pageserver are lost. The spare
# runs, and has every commit. `restore` does not ask it, does not name it, and gives up all that the bucket lacks.
# The control is LEFT=pageserver-2, where the one that is left is no spare.
. "$(dirname "$0")/../lib.sh"
BIN=$BIN DIR=$DIR LEFT=${LEFT:-pageserver-101} PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
import re, shutil
from ailing import *
LAYOUT = """
replace_after = "10s"
[machines]
"127.0.0.2" = ["gateway-1", "primary-1", "safekeeper-1", "pageserver-1"]
"127.0.0.3" = ["gateway-2", "primary-2", "safekeeper-2", "pageserver-2"]
"127.0.0.4" = ["safekeeper-3", "query-1", "store-1"]
[spares]
"127.0.0.5" = ["pageserver-101"]
"""
FILES, running = deploy(LAYOUT)
LEFT, SAFEKEEPERS = os.environ["LEFT"], ["safekeeper-1", "safekeeper-2", "safekeeper-3"]

def kill(*names, erased=False):
    send([pid for name in names for pid in family(running[name].pid)], signal.SIGKILL)
    for name in names:
        running.pop(name).wait()
        erased and shutil.rmtree(DIR / "data" / name)

def ask(text):
    return sh("psql", "-XqAt", "-v", "ON_ERROR_STOP=1", url, "-c", text).strip()

def number(position):
    high, low = position.split("/")
    return int(high, 16) << 32 | int(low, 16)

url = tm("deploy", "found").strip()
ask("CREATE TABLE t (n int)")
kill("pageserver-1", erased=True)
expect("the spare serves", 120, lambda: nodes().get("pageserver-101", {}).get("state") == "up", otherwise=2)
tm("checkpoint")
for n in range(20):
    ask(f"INSERT INTO t VALUES ({n})")
last = ask("SELECT pg_current_wal_insert_lsn()")
# The analytic endpoint can show them only by the one that is to be left.
kill(*{"pageserver-2", "pageserver-101"} - {LEFT}, erased=True)
sh("psql", "-XqAt", status()["olap_url"], "-c", "SET tidemark.max_wait = '30s'", "-c", "SELECT count(*) FROM t").strip() == "20" or end(2)
kill("primary-1", "primary-2", *SAFEKEEPERS, erased=True)

running.update({name: launch(FILES[name]) for name in SAFEKEEPERS})
time.sleep(3)
said = subprocess.run([BIN, "restore", "--config", FILES["query-1"]], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
print(f"The last commit is at {last}.\n{said.stdout}", flush=True)
said.returncode == 0 or end(0 if LEFT in said.stdout else 2, "it is refused")
epoch = re.search(r"epoch = \d+", said.stdout)[0]
kill(*running)
FILES, running = deploy(f"{epoch}\nshards = 1\n{LAYOUT}")
expect("a primary leads", 120, leading, otherwise=2)
rows = ask("SELECT count(*) FROM t")
kill(*running)
end(0, "all 20 commits are there") if rows == "20" else end(1, f"BAD: {rows} of 20 acknowledged commits are there, though {LEFT} had them all")
PYTHON

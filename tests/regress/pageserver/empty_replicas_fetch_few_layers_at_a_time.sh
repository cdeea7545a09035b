#!/bin/bash
# State: mended
# Both replicas of a shard lose their disks, on a slow store. With 2 GB of memory they fetched at most seven layers at a time, however small,
# so `latest` was away for half a minute. This counts the fetches, since the time depends on the machine.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 1 --pageserver-memory 2GB
BIN=$BIN DIR=$DIR PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
import re, shutil, urllib.request
from ailing import *
REPLICAS, TABLES = ("pageserver-1", "pageserver-2"), range(60)
load = Load(status()["oltp_url"], writers=2)
load.ask("".join(f"CREATE TABLE t{n} AS SELECT n, md5(n::text) FROM generate_series(1, 10000) n;" for n in TABLES))
tm("checkpoint", "--compact"), tm("store-faults", "--latency", "8s")
url = nodes()["pageserver-1"]["metrics_url"]
for name in REPLICAS:
    tm("node", "stop", name), shutil.rmtree(DIR / "c/nodes" / name)
for name in REPLICAS:
    subprocess.Popen([BIN, "node", "start", name, "--dir", DIR / "c"])

def fetches():
    with contextlib.suppress(OSError, TypeError):
        text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url).read().decode()
        return int(re.search(r"(?m)^tidemark_pageserver_fetches_in_flight (\d+)", text)[1])
    return 0
expect("twenty layers are on their way", 90, lambda: fetches() >= 20)
load.goes_on("with empty replicas", 90)
tm("store-faults", "--clear")
load.check(status()["olap_url"])
PYTHON

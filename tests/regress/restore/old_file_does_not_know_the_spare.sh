#!/bin/bash
# Bug: L702
# State: mended
# Cases: KNOWN_BY=bucket, KNOWN_BY=node
# Promised (docs/restore.md): if each shard has a pageserver left, the commits that only those have are copied to the bucket first.
# Here that is a spare which the restore's file is too old to have. Only the bucket knows of it, or only a query node that runs.
# Another spare is silent, and must be named.
. "$(dirname "$0")/../lib.sh"
s3
BIN=$BIN DIR=$DIR KNOWN_BY=${KNOWN_BY:-bucket} PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
from deployment import *
import re
LAYOUT = {2: "gateway-1 primary-1", 3: "safekeeper-1", 4: "pageserver-1", 5: "query-1"}
SPARES, OPTIONS = {7: "pageserver-101", 8: "pageserver-102"}, ["--store", "s3://b/main"]
found(LAYOUT, options=OPTIONS); url, olap = status()["oltp_url"], status()["olap_url"]
sql(url, "CREATE TABLE t (n int)")
shutil.copy(DIR / "m2/gateway-1.toml", DIR / "kept.toml")
off.add(8); install(LAYOUT, SPARES, options=OPTIONS)
lose(4); expect("the spare serves", 120, lambda: state("pageserver-101") == "up")
stop("primary-1@2", "query-1@5")
expect("a primary leads", 120, lambda: ask(url, "SELECT 1") == [(1,)])
tm("checkpoint")
listed, = [it for it in (DIR / "s3").rglob("*safekeepers") if it.is_file() and it.parent.name == "objects"]
wait(30, lambda: "pageserver-101" in listed.read_text())
(DIR / "s3/refuses").write_text("InternalError")
sql(url, "INSERT INTO t SELECT generate_series(1, 20)")
expect("an analyst has read the rows", 60, lambda: ask(olap, "SELECT count(*) FROM t") == [(20,)])
lose(2, 3)
if os.environ["KNOWN_BY"] == "bucket": lose(5)
else: listed.write_text(json.dumps({key: it for key, it in json.loads(listed.read_text()).items() if key != "layout"}))
erase("safekeeper-1@3")
# The spare must not get these commits into the bucket by itself.
(DIR / "s3/throttle").write_text("20 ^main/pages/0/manifest"); (DIR / "s3/refuses").unlink()

done = subprocess.run([BIN, "restore", "--config", DIR / "kept.toml", "--destroyed", "safekeeper-1"], text=True, capture_output=True); say(done.stderr)
done.returncode == 0 or end(2, "it is refused")
"pageserver-102 is silent" in done.stderr or end(1, "BAD: the silent spare is not named")
(DIR / "s3/throttle").unlink()
with lock:
    boot(2, 3, 4, 5); stop(*list(running))
    install(LAYOUT, SPARES, options=OPTIONS, top=re.search(r"epoch = \d+", done.stderr)[0] + "\nshards = 1")
(rows,), = expect("it serves", 120, lambda: isinstance(got := ask(url, "SELECT count(*) FROM t"), list) and got)
end(0) if rows == 20 else end(1, f"BAD: {rows} of 20 rows are there")
PYTHON

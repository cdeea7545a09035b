#!/bin/bash
# Bug: L803
# State: mended
# Cases: FILE=new, FILE=old
# Promised (docs/restore.md): "If a safekeeper is left, its WAL is copied to the bucket first", and restore "asks every node and spare
# that the bucket or a running node knows of".
# What happens: while the store fails, a spare replaces a lost safekeeper. Then all other machines are lost. The spare runs, has every commit,
# and is in the bucket's layout. But the restore's file has its name at another address, so it is never asked, and restore exits 0.
# FILE=new: the file is of a layout for new machines, with the same names. FILE=old: it is from before the idle spare was moved.
# The control: the file has the spare where it runs.
. "$(dirname "$0")/../lib.sh"
s3
run() { mkdir -m 755 "$DIR/$1"; BIN=$BIN DIR=$DIR/$1 CASE=$1 S3=$S3 PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
from deployment import *
import re
CASE, S3 = os.environ["CASE"], Path(os.environ["S3"])
ROLES = ["gateway-1 primary-1 pageserver-1 safekeeper-1", "safekeeper-2", "safekeeper-3"]
OLD, NEW, OPTIONS = dict(zip((2, 3, 4), ROLES)), dict(zip((12, 13, 14), ROLES)), ["--store", f"s3://b/{CASE}"]
spare = lambda at: {at: "safekeeper-4"}
found(OLD, spare(7 if CASE == "old" else 8), options=OPTIONS); url = status()["oltp_url"]
file = shutil.copy(DIR / "m2/gateway-1.toml", DIR / "kept.toml")
if CASE == "old": disable("safekeeper-4@7"); install(OLD, spare(8), options=OPTIONS)
lists = lambda: [it for it in S3.rglob("*safekeepers") if it.is_file() and it.parent.name == "objects" and it.name.startswith(CASE)]
expect("the bucket knows where the spare is", 60, lambda: any("127.0.0.8:7406" in it.read_text() for it in lists()))
sql(url, "CREATE TABLE t (n int)"); tm("checkpoint")
(S3 / "refuses").write_text("InternalError"); lose(4)
expect("the spare votes", 120, lambda: state("safekeeper-4") == "up" and state("safekeeper-3") is None)
sql(url, "INSERT INTO t SELECT generate_series(1, 20)"); time.sleep(2)
lose(2, 3); (S3 / "refuses").unlink()

layout, spares = (OLD, spare(8)) if CASE == "old" else (NEW, spare(18 if CASE == "new" else 8))
if CASE == "old":
    for it in list(enabled): it.endswith("@8") or erase(it)
else:
    install(layout, spares, options=OPTIONS); file = DIR / "m12/gateway-1.toml"; disable("gateway-1@12", "primary-1@12", "pageserver-1@12"); time.sleep(2)
done = tm("restore", "--config", file, "--destroyed", "safekeeper-1,safekeeper-2,safekeeper-3", must=False); say(done.stderr)
done.returncode == 0 or end(0 if CASE != "control" and "safekeeper-4" in done.stderr else 2, "it is refused")
with lock:
    CASE == "old" and boot(2, 3, 4); stop(*list(running))
    install(layout, spares, options=OPTIONS, top=re.search(r"epoch = \d+", done.stderr)[0] + "\nshards = 1")
url = status()["oltp_url"]
(rows,), = expect("it serves", 120, lambda: isinstance(got := ask(url, "SELECT count(*) FROM t"), list) and got)
end(0, "all rows are there") if rows == 20 else end(1, f"BAD: {rows} of 20 rows are left, though the spare ran and had them all")
PYTHON
}
run control || exit 2
run "${FILE:-new}"

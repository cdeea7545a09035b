#!/bin/bash
# Bug: B800
# State: mended
# Promised (docs/restore.md): "The cluster goes on with the safekeepers in that file." (docs/deploying.md): give a new safekeeper "a name that the cluster has never had".
# What happens: a spare has once replaced a safekeeper. Later the machines of two more are lost for good, and new ones are installed under new names.
# `restore` calls that newest file one "from before most safekeepers were replaced", and asks for the old names "at whatever addresses".
# `deploy prepare` refuses those, and asks for new names. The control is SPARE=no: the same steps where no spare was ever used.
. "$(dirname "$0")/../lib.sh"
s3
BIN=$BIN DIR=$DIR SPARE=${SPARE:-yes} PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
from deployment import *
REST, OPTIONS = {2: "gateway-1 primary-1 query-1", 6: "pageserver-1 pageserver-2"}, ["--store", "s3://b/main"]
found(REST | {3: "safekeeper-1", 4: "safekeeper-2", 5: "safekeeper-3"}, {8: "safekeeper-4"}, options=OPTIONS)
sql(status()["oltp_url"], "CREATE TABLE t AS SELECT 1 n"); left = {3: "safekeeper-1"}
if os.environ["SPARE"] == "yes":
    lose(3); left = {8: "safekeeper-4"}
    expect("the spare votes", 90, lambda: state("safekeeper-4") == "up" and "safekeeper-1" not in nodes()); time.sleep(5)
tm("checkpoint"); lose(4, 5)

def restore():
    done = tm("restore", "--config", DIR / "m2/query-1.toml", "--destroyed", "safekeeper-2,safekeeper-3", must=False); say(done.stderr)
    if done.returncode == 0: end(0, "it is restored")
install(REST | left | {10: "safekeeper-5", 11: "safekeeper-6"}, options=OPTIONS); time.sleep(3); restore()
layout = DIR / "layout.toml"
layout.write_text(layout.read_text().replace("safekeeper-5", "safekeeper-2").replace("safekeeper-6", "safekeeper-3"))
if (done := tm("deploy", "prepare", layout, must=False)).returncode: end(1, f"BAD: the advice is refused too: {done.stderr}")
disable("safekeeper-5@10", "safekeeper-6@11"); install(REST | left | {10: "safekeeper-2", 11: "safekeeper-3"}, options=OPTIONS); time.sleep(3); restore()
end(1, "BAD: it is still refused")
PYTHON

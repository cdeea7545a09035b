#!/bin/bash
# Bug: B755
# State: mended
# Promised (docs/runbook.md): a pageserver that has been moved uploads no more, and "status" names it.
# What happened: an idle spare's machine is lost. It is moved, and so are both pageservers. The spare's old machine boots, finds the
# shard's old addresses silent, takes the shard, and then the uploads, again and again.
# The control: the spare at its new address stays ready.
. "$(dirname "$0")/../lib.sh"
BIN=$BIN DIR=$DIR PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
from deployment import *
REST = {2: "gateway-1 primary-1 store-1", 3: "safekeeper-1", 4: "safekeeper-2", 5: "safekeeper-3"}
found(REST | {6: "pageserver-1", 10: "pageserver-2"}, {7: "pageserver-101"})
Load(status()["oltp_url"], writers=1)
lose(7); lose(6, 10)
install(REST | {8: "pageserver-1", 11: "pageserver-2"}, {9: "pageserver-101"})
expect("the new ones run", 120, lambda: state("pageserver-1") == state("pageserver-2") == "up" and spares()["pageserver-101"] == "ready")
tm("checkpoint")
boot(7)
if wait(70, lambda: (DIR / "pageserver-101@7.log").exists() and any(it in log("pageserver-101@7") for it in ("this spare becomes one", "uploading for shard"))):
    end(1, "BAD: the old spare has taken the shard")
wait(60, lambda: "pageserver-101 at 127.0.0.7" in str(status()["problems"])) or end(1, "BAD: status does not name it")
expect("the new spare is ready", 60, lambda: spares()["pageserver-101"] == "ready")
end(0)
PYTHON

#!/bin/bash
# Bug: C802
# State: mended
# Promised (docs/runbook.md, "An old machine has come back"): "nothing is urgent". And with a majority of the safekeepers up, commits go on.
# What happens: an idle spare safekeeper's machine is lost, and the spare is moved. The new one later takes a seat. The old machine boots.
# The two processes have one name, and make each other "rolled back" several times a second. When one more safekeeper fails,
# commits stop, though two intact voters run, and stopping the old machine does not bring them back.
# The control: the same safekeeper fails before the old machine boots.
. "$(dirname "$0")/../lib.sh"
BIN=$BIN DIR=$DIR PYTHONPATH=$HERE/lib "$PY" - <<'PYTHON'
from deployment import *
LAYOUT = {2: "gateway-1 store-1 primary-1", 3: "safekeeper-1 pageserver-1", 4: "safekeeper-2", 5: "safekeeper-3"}
found(LAYOUT, {7: "safekeeper-4"}); url = status()["oltp_url"]
sql(url, "CREATE TABLE t (n int)")
writes = lambda: ask(url, "INSERT INTO t VALUES (1)") == []
lose(7); install(LAYOUT, {8: "safekeeper-4"}); lose(5)
expect("the moved spare votes", 120, lambda: state("safekeeper-4") == "up" and state("safekeeper-3") is None)
time.sleep(3)

lose(4); time.sleep(3); expect("the control commits", 20, writes)
boot(4); expect("three vote", 60, lambda: state("safekeeper-2") == "up"); time.sleep(5)

boot(7); time.sleep(10)
say("the voter has been called rolled back", log("safekeeper-4@8").count("has been rolled back"), "times")
lose(4); time.sleep(3)
wait(20, writes) and end(0)
lose(7); say("commits once the old machine is stopped:", wait(20, writes)); show()
end(1, "BAD: two of three voters run on their own disks, and nothing is committed")
PYTHON
